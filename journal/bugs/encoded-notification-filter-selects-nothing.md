# A notification filter in S3's encoding selected nothing

**Found by** a tester that compared the product with S3's guide to filters, which requires `zoom%3D14/` for the prefix `zoom=14/`.

**Symptom.** The rule was accepted, and its target got no event.

**Cause.** The value was compared without decoding, as MinIO does.

**Fix.** A rule selects a key by its plain values or by the decoded ones. Decoding alone would have silenced the stored rules with a literal `+`, and a refusal would have broken configurations that S3 accepts. The cost is a surplus event for a key that has the other form.

**Test.** `TestFilterSelectsByItsPlainAndItsDecodedValue`.
