# A completion without an effect closed its upload

**Found by** three testers (models), with scripts on real processes and with a history checker under random faults.

## How it showed

| Trigger | Effect |
|---|---|
| Two copies of a conditional Complete both got 412; or its client disconnected; or the release of its claim failed | The next Complete got `NoSuchUpload` and deleted the parts, or got `InvalidPart` |
| An unconditional Complete got 507, or its client disconnected | Abort got `NoSuchUpload`, a replaced part made the upload useless, and after a PUT of the key the retry deleted the parts |
| An Abort ran beside a Complete that got 412 | `NoSuchUpload` after 5 s |
| A Complete ran beside overwrites, just after all servers had restarted | `NoSuchUpload`, and the parts were deleted |
| With a server down, two copies of a Complete overlapped | 503 for one or both |

## Cause

The outcome in the upload's record was final as soon as it was stored, before anything was published. Only a conditional claim could be released, only by
its first attempt, and only while that had its client. Every later request read a leftover outcome as "published, and perhaps replaced".

Two smaller causes: "no voter is above the write floor" was also true without any voter; and all attempts landed pieces under one version ID, of which a server keeps one open fragment.

## Fix

Both kinds of outcome are now one [claim](../../docs/design/multipart.md) that lists its attempts. Each leaves it when it fails without a commit, and a failed release turns the answer into 503.
An attempt must start its write within a deadline of its claim, so another request can wait two deadlines, ask the object's servers, and remove the attempts of a dead proxy.
An attempt lands under its own ID until a claim names one.

| Rejected, by reasoning | Why |
|---|---|
| Commit without the client once the outcome is stored | Covers neither 507 nor a crash. It remains the rule at cluster version 2 |
| Make every completion a conditional write | It would sort directly after its base, where a failed PUT can replace it, and starve beside a fast writer |
| Let the resolving request discard the fragments | They may be those of an attempt that has joined meanwhile. It waits for repair instead |

**Cost.** A new encoding of the claim, from cluster version 3. One more metadata read in each unconditional Complete, and one more conditional update in one that fails. After a proxy's crash, an Abort
or a Complete with other parts waits 10.2 s, where Abort waited 5 s, and a retry after an overwrite 7.7 s. That was 10.2 s at first, but the audit showed that its `NoSuchUpload` then came in the body of a 200, after the heartbeat.

**What no rule can fix.** If the proxy dies between the claim and the end of the commit, and the key is then overwritten, the servers have the same state whether or not the upload was published
in between. Publishing it again could undo the overwrite, so the retry [takes effect before that](interrupted-completion-loses-its-upload.md).

## Tests

`internal/tools/sim/claim_test.go` has a script for each trigger and a mutant for each rule. Every seed with an upload also checks that no upload ends after attempts that were told that they had no effect,
and that a version which a resolution has revoked is never committed. `internal/protocol/claim_test.go` has the released encodings.
