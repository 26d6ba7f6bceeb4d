# Changes filled the last byte of a disk, and no delete worked again

**Found by** a tester (a model), on file systems of 32 to 256 MiB.

**Symptoms**

- Tag updates on a full cluster, or PUTs with large metadata on a half-empty one, left every server with 0 free bytes. Every DELETE got 503, also after a restart.
- The rebuild of an index on a nearly full disk ran out of space at every start.
- One refused upload kept an empty cluster full for 15 minutes.

**Causes.** Only a checkpoint frees a segment, and it must first write the changed key states. Only fragments were checked against the free space, and
nothing was reserved for those states. A rebuild kept the old state log beside the new one. The pieces of a refused upload stayed live until their timeout.

**Fix**

- The committer charges every change for its record and its part of the next checkpoint, against a floor that depends on its class (`reserve.go`).
- A store that opens without space replays its log in steps, and punches holes in dead records between them (`punch.go`). That also frees the stores of earlier releases.
- A rebuild without space deletes each replaced file once a checkpoint has its markers.
- A full store releases an unfinished upload after 6 s without a piece.

**Cost.** Tag updates are refused once they have used half the margin. The reserve for a state log above 2 GiB is half its size, instead of 1 GiB. A crash during a
rebuild without space loses the salvaged markers, which catch-up then fetches. No format changes.

**Failed attempt.** A hard floor for deletes: below it, with no garbage to compact, nothing could ever free space. Deletes therefore go on in small steps.
Punching only the segments did not free the stores that PUTs had filled: their only garbage was the failed append at the end of a state file.

**Tests:** `TestTagUpdatesLeaveSpaceForDeletes`, `TestLandsLeaveSpaceForThePostponedCheckpoint`, `TestStoreWithoutSpaceForItsCheckpointRecoversAtOpen`,
`TestIndexOfAFullDiskIsRebuilt`, `TestRefusedUploadDoesNotKeepTheStoreFull`.
