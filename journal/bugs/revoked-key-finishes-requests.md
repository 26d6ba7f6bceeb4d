# A revoked or expired key finished requests

**Found by** a tester (a model).

**How it showed.** The holder sent the head of a PutBucketPolicy or DeleteObjects, kept the connection alive with spaces, and sent the body 45 s after the revocation. The change was made.

**Cause.** The proxy checked the key once, before the body.

**Fix.** The check for a departed client, which every change makes directly before its first irrevocable step, now looks the key up again. The answer is the key's own
error. Cost: one lookup in memory for each such check. A download that has begun still finishes; its version is fixed by then.

**Test.** `TestKeyThatExpiresBeforeTheBodyChangesNothing`.
