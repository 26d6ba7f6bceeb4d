# A host name with a final dot selected another bucket

**Found by** a tester (a model).

**How it showed.** `PUT /layers/roads` for the host `tiles.s3.example.test.` overwrote `roads` in the bucket `layers`.

**Cause.** The host did not end with the `--domain`, so the request counted as path-style. A `--domain` with a dot at either end, a port, or a space after its comma had the same effect.

**Fix.** One function normalizes the host and the domains. It has no cost.

**Test.** `TestEverySpellingOfAHostSelectsItsBucket`.
