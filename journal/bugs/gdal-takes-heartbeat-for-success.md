# GDAL took the early 200 of a long copy for success

**Found by** a tester (a model).

**How it showed.** A proxy was stopped during a `gdal vsi move` that took over 10 s. GDAL deleted the source, although the copy or the completion had failed.

**Cause.** The first heartbeat sends status 200, as in AWS. GDAL reads only the status.

**Fix.** If the `User-Agent` contains `GDAL` or is absent, a copy or a completion gets its status only with its outcome. `haproxy.cfg` asks for `100 Continue` as the heartbeat.
Through HAProxy, both moves of the tester now exit with 1 and keep their source.

**Cost.** Any other load balancer needs a timeout above the longest such call.

**What remains.** The proxy cannot tell a GDAL with another `User-Agent` from an SDK. Interim responses cannot replace the early 200 for all clients: after unrequested ones, nginx 1.31 over HTTP/1.1 forwarded no response.

**Tests.** `TestGDALGetsTheStatusOfACopyAfterHeartbeats`. `TestKnownIssueRenamedGDALGetsAnEarlyStatus` is an expected failure.
