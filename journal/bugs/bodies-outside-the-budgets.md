# Clients held memory outside the budgets, and anonymous ones used up that of heads

**Found by** a tester (a model).

**How it showed.** A proxy without a cache should use 448 MiB.

| Clients | Result |
|---|---|
| 600 slow readers of a stored cursor of 2 MiB | 1,295 MiB |
| 300 slow readers of a DeleteObjects result after an early status | 1,007 MiB |
| 16,000 anonymous STS forms without their last byte | 990 MiB |
| 16,000 signed PUTs that stall in the tags of their body | 859 MiB |
| 2,200 anonymous PUTs with a head of 16 KiB, which withhold the body after their 403 | Every request with a head above 2 KiB got `SlowDown` |

**Cause.** Only XML responses went through a `transfer.Document`, and the branch for an early status copied it twice. Forms and tags were read into plain slices. The 32 MiB for long heads
went to whoever came first, for as long as that client liked.

**Options.** A `transfer.Document` for each form would let anonymous clients take spool files, and with them the descriptors of everyone's connections. Releasing a head before its body is discarded
would leave the same attack with an unread response or an incomplete form. A separate share for anonymous requests would let one such client refuse all viewers with cookies.

**Fix.** Every built response goes through `sendBody`, and JSON is no longer escaped for HTML. Forms and body tags are charged like the head, whose continuation they are. At either limit for heads, the server closes
the oldest charged requests that wait for an unauthenticated client, or for one that has stalled for 5 s. A request that waits for the storage servers is never closed, because that would free nothing.
The body of a refused request is awaited without a buffer, and a large document arrives through 2 KiB instead of 16.

**Cost.** Four more atomic stores for each request. A read of a stored cursor reserves 4 MiB of the 48 MiB for documents until it is encoded.

**Tests.** `TestStoredCursorIsSentFromTheBudget`, `TestUnreadResultsAfterAnEarlyStatusStayInTheBudget`, `TestBodiesBeforeAuthenticationAndTagsAreCharged`, `TestAnonymousClientsCannotHoldTheHeadMemory` and
`TestAuthenticatedRequestKeepsItsHeadMemoryUntilItStalls`. `TestEveryBodyIsTransferredWithinABudget` fails for any new function that reads or sends a body by itself.
