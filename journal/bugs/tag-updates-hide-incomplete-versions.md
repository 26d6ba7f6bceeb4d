# Tag updates stopped the repair of an object and hid it from health

**Found by** a tester (a model). An object that was retagged once a second got no handoff fragments in a long outage. One with 12 fragments stayed so while
`repair status --wait` exited with 0, and four further losses made it unreadable.

**Cause.** Repair and the health report took the age of a record from its sequence, which every tag update renews, so the key always looked like a write in flight.

**Fix** (`internal/protocol/recovery/changing.go`). Both now also use the age of the version's fragment. Every 11 s a server lists its young records, and examines an
older version that it sees twice. A server cannot tell locally whether only the tags or also the fragments are incomplete, so a health report asks the other slots about the
versions from before its start that stay in the backlog. A rebuild needs a committed version, and no longer committed tags.

A flag per record for "the version was complete" would save those queries, but changes the disk format and the key table.

**Cost.** One inventory query per server and constantly retagged key every 11 s. Under load a report takes 25 ms longer, and up to 1 s if such a version is incomplete.

**Tests:** `internal/tools/sim/retag_test.go`, `TestTagUpdateDuringAReportHidesNoMissingFragment`.
