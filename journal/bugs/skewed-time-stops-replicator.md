# A skewed time ended the replicator as a refused key does

**Found by** a tester (a model), with a relay that moved the time of each request by an hour for 12 s.

**How it showed.** The replicator retried `RequestTimeTooSkewed` of its writes, and exited at its first HEAD with `403 Forbidden`.

**Cause.** A response to HEAD has no error document. `ecstore copy` took the same answer to HeadBucket for a store without stamps, and retried no skewed request.

| Option | Result |
|---|---|
| Retry every 403 of a HEAD | Rejected. A failover relies on the exit of a replicator whose key is revoked. |
| Compare the `Date` header with the local clock | Rejected. A load balancer can replace it. |
| **Send the code in a header** | Chosen. The proxy adds `X-Ecstore-Error-Code` to this one refusal, and the client treats it as the error document. |

**What remains.** A proxy of the previous release does not send the header.

**Cost.** A run whose own clock is wrong fails after six attempts instead of one.

**Tests.** `TestHeadWithASkewedTimeIsRetried`, `TestSignatureCoversRequest`.
