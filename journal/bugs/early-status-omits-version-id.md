# A copy or a completion succeeds without its version ID

**Found by** the audit, in a soak of 30 minutes.

**Cause.** A fifth probe of the client, or a heartbeat after 10 s, sent the whole head of the response. The version ID is chosen only in the last ballot.

| Option | Verdict |
|---|---|
| Choose the ID when the head is sent | The ID would misdate its version, and any overwrite from then on would fail the request. |
| Send it as a trailer | The SDKs take the ID only from the head. |
| Answer 503 instead of an early status | Contended completions would be refused, and long copies would time out. |
| Extend the status line, whose reason phrase can begin with spaces | Chosen. DeleteObjects over HTTP/1.0 already probed in that way. |

**Fix.** In a bucket with versioning enabled, the first 1,200 probes and the first four heartbeats leave the head open. An error after the status code still goes into the body.

**Still open.** The fifth heartbeat, after 50 s, sends the head without the ID. Waiting longer would exceed the 60 s for which minio-go waits for a head, and so fail requests that succeed today.
`TestKnownIssueCompletionAfterFiveHeartbeatsHasNoVersionID` shows it. The audit accepts a missing ID only after that time.

**Cost.** A load balancer that forwards no interim response passes nothing on for up to 50 s instead of 10 s.

**Tests.** `early_status_test.go` in `internal/proxy/s3`.
