# GDAL took the early 200 of a long copy for success

**Found by** a tester (a model).

**How it showed.** A proxy was stopped during a `gdal vsi move` that took over 10 s. GDAL deleted the source, although the copy or the completion had failed.

**Cause.** The first heartbeat sends status 200, as in AWS. GDAL reads only the status.

**First fix.** A `User-Agent` that contained `GDAL`, or none, got the status only with the outcome. That missed a GDAL with its own `GDAL_HTTP_USERAGENT`, and every other client that ignores the body.

**Fix.** The test is inverted: only clients that are known to parse the body get the early 200. Each client was run against a mock server that answers 200 with an `Error` document:

| Client | Sends `amz-sdk-invocation-id` | Reports the error |
|---|---|---|
| aws CLI 2.36 | Yes | For CopyObject, UploadPartCopy and the completion |
| boto3 1.43, rclone 1.73 | Yes | For CopyObject, the only call that was run |
| AWS SDK for Go 1.55 | No | For all three calls |
| minio-go 7.4.1 | No | For the completion and `Client.CopyObject`, but not for `Core.CopyObject` or UploadPartCopy |
| GDAL 3.13 | No | No. `gdal vsi move` exits with 0 and deletes the source |

minio-go therefore gets the early 200 only for a completion. It needs it there, because it waits only one minute for a status.

DeleteObjects keeps the early 200 for every client. Its status is 200 even if every key fails, so a later status would say nothing more, and its spaces are the probes of the client, which a request with 1,000 keys needs.

**Cost.** Other clients need a timeout above their longest copy or completion, and so does a load balancer, unless it asks for `100 Continue` as the heartbeat as `haproxy.cfg` does.
Interim responses cannot be the default: after unrequested ones, nginx 1.31 over HTTP/1.1 forwarded no response.

**Test.** `TestOnlyClientsThatParseTheBodyGetAnEarlyStatus`.
