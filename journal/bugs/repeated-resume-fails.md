# A repeated `control resume` failed

**Found by** a tester (a model), reading the code. If the reply to a successful `control resume` was lost, the documented `until` loop never ended.

**Cause.** The command failed unless membership was paused. **Fix.** It succeeds in that case, and leaves the map unchanged.

**Test:** the restore in `internal/control/member/controller_test.go` resumes twice.
