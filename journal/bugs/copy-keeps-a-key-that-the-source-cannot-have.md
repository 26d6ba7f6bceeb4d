# `copy --delete` failed on a key that is too long for the source

**Found by** a tester (a model), by reading the code.

**How it showed.** With a destination key of 1,020 bytes, every restore from `monday/` with `--delete` kept that key and exited with 1.

**Cause.** With the source's prefix the key exceeds 1,024 bytes. The source answers 400, and only 404 counted as absent.

**Fix.** A 400 for a key above that length counts as absent too. It has no cost.

**Test.** `TestGuides/other-keys`.
