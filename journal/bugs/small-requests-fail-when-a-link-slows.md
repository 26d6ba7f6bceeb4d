# Small requests failed when a busy link slowed

**Found by** a tester (a model).

**How it showed.** Beside 20 uploaders the proxy's link fell to 20 or 50 Mbit/s. Each of the tester's four runs had 503s:

| Request | 503s per run | Cause | Fix | Test |
|---|---|---|---|---|
| Listing with `max-keys=1` | 0 to 4 | It shared the bulk connection with the queued pieces | Listings have their own | `TestListingDoesNotWaitBehindPieces` |
| PUT of 200 kB to a hot key | 1 to 10 | Of the PUTs that share a write, only the one that ran it repeated its piece | The others take another round | `TestWritesThatSharedALateLandingTakeAnotherRound` |
| Uncontended conditional PUT of 200 kB | 0 to 5 | Its prepare accompanies the piece, and ruled out a repetition | Only a request that can make it take effect does so | `TestConditionalPutRepeatsALatePiece` |

With a check at 3 s alone, one conditional PUT in 90 still failed. One that has sent no proposal is now also repeated at its deadline, if pieces are slow.

**Cost.** One more connection from a proxy to each storage process.
