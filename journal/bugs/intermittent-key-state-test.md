# The property test of commit orders failed for some seeds

**Found by** a run of the package's tests, with `-rapid.seed=4126224708179853249`.

**Cause.** Since [repeated completions are fences](failed-change-replaces-retried-completion.md), a server keeps the highest writer of a version's date timestamp.
The test's generator derived the value of the date register from that writer too. The protocol derives it from the time alone.

**Fix.** The generator calls `formatDate`. The test still compares the whole state.

**Test.** `TestKeyStateConvergesInAnyOrderOfCommits`.
