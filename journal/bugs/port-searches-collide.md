# Two tests never found their ports

**Found by** running two scripts of `test/knownissues` on an idle machine: both failed after 5 minutes without 400 consecutive ports, while none was in use.

**Cause.** Both searched at the same moment, each took blocks from the other's range, and both then slept for the same second.

**Fix.** One search runs at a time. `go test ./test/knownissues -known-issues -run Known/issue_copy` hung in 2 of 2 runs before, and passes.
