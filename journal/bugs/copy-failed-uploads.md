# `copy` repeated refused uploads, and left canceled ones open

**Found by** a tester (a model), and by reading the code.

| How it showed | Cause | Fix and cost | Test under `TestGuides` |
|---|---|---|---|
| Each object was sent six times to a full destination | Every 5xx but 501 counted as temporary | 507 fails the key at once. One that compaction would have made room for waits for the next run | `no-space` |
| A canceled run left the parts of an object above 1 GiB until the upload expired | The abort used the canceled context | It has a context of its own, which delays the exit by at most 5 s | `canceled` |
