# The discard header destroyed the versions of concurrent writes

**Found by** a tester, which is a model. A DELETE with `X-Ecstore-Discard-Current` ran beside a PUT of a readable key, and 81 of 100 acknowledged versions then answered 404.

**Cause.** The request always wrote its marker without a condition, and ignored any failure to copy the head.

**Options.** Discarding after any failed read was rejected, because a read also fails under overload. A read that no server has failed does not suffice either: a server that has just refused a connection gets no request, and so reports no error.

**Fix.** The request is an ordinary DELETE first. It continues without an entry only if a verifying read has reached every server and still fails, and without a condition only if the ordinary write is then refused too.

**Cost.** The header no longer helps while a server of the key is down.

**Tests.** `TestDiscardKeepsTheVersionOfAConcurrentWrite`, `TestDiscardUnderOverloadKeepsTheHead` and `TestStoppedServersProveNoLoss`.
