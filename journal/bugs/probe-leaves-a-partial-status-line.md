# rclone did not repeat an upload after a crash that followed a probe

**Found by** a tester (a model).

**How it showed.** A proxy was killed while a PUT of `rclone rcat` waited for its servers, and was started again at once. rclone reported `malformed HTTP response "HT"` and exited with 1. After a
connection that is lost before the first byte of a response, it repeats the upload.

**Cause.** A [probe](../../docs/design/client-liveness.md) sent the first two bytes of the status line. Go's `bufio.Reader.ReadLine` returns a partial line without the error that ended it, so `net/http` reports
a syntax error, even after a reset. rclone decides by the innermost error whether to repeat an upload.

**Fix.** A PUT that comes directly from rclone gets `100 Continue` as its probe, in two segments that each end a line. The end of the stream is then an `io.ErrUnexpectedEOF` after either segment.
Cost: 23 more bytes for each probe.

The request must be direct, because nginx forwards no response after an unsolicited `100 Continue`, and need not identify itself. It does send its own `Content-Length` before the headers of its
client, whereas Go sends the `User-Agent` first. A request with that order and without a forwarding header counts as direct. Uploads, copies and deletions by rclone 1.73 succeeded both
directly and through nginx 1.31 with HTTP/1.1 and no forwarding header. Behind an intermediary the partial line ends there, and the client gets a 502.

| Rejected | Why |
|---|---|
| Interim responses for every client | They break every change through nginx |
| `103 Early Hints` | Python's `http.client` takes it for the final response |
| A reset instead of a FIN at a crash, by `SO_LINGER` | `ReadLine` discards that error too |
| A keep-alive segment, which has no byte of the response | A closed socket whose FIN was lost acknowledges it, so it proves nothing |
| One byte of urgent data | A middlebox that clears the flag, or a second probe, turns it into a byte of the response |

**Tests.** `TestCrashAfterAProbeIsALostConnectionForRclone`, `TestIntermediaryOfRcloneGetsNoInterimResponse`.
