# A history interval dropped the null version of a suspension

**Found by** a review of the placeholders, and confirmed on real processes. A PUT to a suspended bucket, `versioning enable --history-interval 24h` and a second PUT left only the second version.
The manual promises that an interval keeps an object that was written without one.

**Cause.** The write asked whether the head needs a [placeholder](dropped-version-keeps-old-tags.md). That is true for every null version, because a suspended write can drop it.
The seeded test missed the loss, because its model let an interval drop any version of the same interval.

**Fix.** An interval drops only a delete marker, or a version whose ID says that it was written with an interval. The first write after a suspension therefore copies the head. The model now has that rule too.

**Test.** `TestIntervalKeepsTheNullVersionOfASuspension`.
