# A listing showed a failed change that no GET returns

**Found by** reading the code, and shown with scripted replies. It was not shown on real processes.

**How it showed.** Four servers had a failed PUT, which a conditional write had [fenced](failed-change-above-conditional-write.md), and a later PUT had reached six others.
The listing had the failed PUT's entry. After a failed DELETE it omitted the key.

**Cause.** A version counts as committed once 10 slots hold it or a newer one, or a newer one is confirmed. Reads exempt a fenced version from that, and listings did not.

**Fix.** A listing decides for an unconditional version only if that very version is confirmed or on 10 slots. Otherwise it takes a newer entry, or reads the key.
The reads' own test would not suffice: a listing's replies omit confirmed tombstones, and so the fence of a conditional DELETE.

**Cost.** One read for a key with two unconfirmed versions.

**Test.** The three cases of `TestListRoundMerge` with a change "that may be fenced".
