# `copy` removed Unicode spaces from metadata

**Found by** a tester (a model).

**How it showed.** A metadata value that ended with U+3000 was copied without it. The run exited with 0, and later runs counted the key as unchanged.

**Cause.** The Go SDK trims each metadata value in the header of the raw response, in place. It also trims a value when it signs it, so the whole value got 403.

**Fix.** `copy` saves the header before the SDK parses it. A proxy accepts the SDK's form of the signature for `x-amz-meta-*`, and for no other header, where an unsigned
space could select another key or content type. A destination that does not accept it fails the key with 403. Cost: one copy of each response's header.

A second tester found that such a space in a standard header still failed every run. `copy` now adds that header after signing.

**Test.** `TestGuides/spaces`.
