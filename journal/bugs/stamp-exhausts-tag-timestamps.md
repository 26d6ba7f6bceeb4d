# A stamp could make later tag updates invisible

**Found by** a test of what a session can do with the parameters of replication.

**Symptom.** After a stamped PutObjectTagging with the highest timestamp, each later update of those tags got 200, and reads still returned the stamped tags.
Any key that could read, list and tag the object could do that. An overwrite ended it.

**Cause.** A merge stores the timestamp of its stamp, which comes from the client. An update takes the next higher one, which overflowed.

**Fix.** The proxy refuses a stamp whose tags are more than 100 years in the future. A fixed limit would fail in a chain of replicas, because an update
of tags at that limit exceeds it. A short one would stop the replication of tags that a wrong clock has once written. A timestamp in the future affects only its own version,
since the tag ceiling follows only proposed timestamps. The cost is one comparison for each stamped write.

**Test.** `TestStampThatNoTagUpdateCouldFollowIsRefused`.
