# The HTTP server of the proxy

## Problem

The peak is 80,000 GET, 12,000 PUT and 20,000 PutObjectTagging a second. Of the cluster's 200 CPU-µs per operation, the S3
front end can have about 30, system calls included. The first version, on net/http, took 46 for a GET alone.

## Method

`go test -run '^$' -bench Server ./internal/proxy/s3` starts the server as its own process (`GOMAXPROCS=2`, in-memory store,
metrics on), saturates it through 128 loopback connections with signed requests for 1,000 keys, checks every body, and
reports the server's CPU time per request. Tiles are 20 KiB; a tagging document has two tags. Variants ran alternately on
a 32-core AMD EPYC virtual machine that was busy with other work (load average 30 to 190), so compare figures only within
one table row or column. Figures are the median and the range, in CPU-µs.

## Three servers

The handlers see only `httpserver.Exchange`, so they were the same for all three.

| Server | Commit | GET, 5 runs | Allocations | PUT, 3 runs | Tagging with encoding/xml, 3 runs |
|---|---|---|---|---|---|
| net/http | 508b783 | 45.6 (43.8-48.6) | 47 | 93 (91-94) | 57 (56-59) |
| fasthttp.Server | bf782f1 | 26.7 (25.0-32.8) | 2 | 82 (82-82) | 44 (38-51) |
| **Own loop, fasthttp's head parser** | ea72d87 and later | **24.1 (23.1-26.7)** | 2 | 78 (76-79) | 43 (35-48) |
| Floor: read, then write one constant buffer | | 12.1 (11.6-13.0) | 0 | | |

The net/http figure includes our adapter, which converts headers to and from maps; a handler written for net/http alone
would be a little cheaper. At 640 MB/s, MD5 is about 32 µs of each PUT, and the in-memory store's allocation and copy are counted too.

The plan was to keep the faster of the first two. fasthttp.Server won on CPU, but its source (v1.80.0) and the tests showed
behaviour that an object store cannot have:

| In fasthttp.Server | In the loop |
|---|---|
| It answers `100 Continue` before the handler runs. Its hook for that would need a second authentication path | Sent by the first read of the body, so a refused upload is never transferred |
| With `StreamRequestBody` it still reads the start of the body first. The test that a 5 GiB + 1 upload is refused at once hung, and truncated and stalled uploads got no S3 error | No body byte is awaited before the handler asks |
| A truncated request stream ends in a plain `io.EOF` | `io.ErrUnexpectedEOF` |
| A streamed response is an `io.Reader` that is consumed after the handler returns, while the store writes to an `io.Writer`. The adapter had to close the connection after each large download; the alternative is a pipe and a goroutine | The handler writes to the socket. An error before the first byte is still a 503 |
| Its timeouts cover a whole request or response, which cuts long transfers | A timeout per read, and per write without progress |
| One write per response needs a 64 KiB buffer per connection, and a copy | `writev` of the head and the store's bytes |
| Byte slices are reused after the handler, but the store retains keys and metadata | The head is copied into one string: one of the two allocations. The other is the store key |

The loop keeps the risky parsing in libraries. fasthttp validates the head: repeated or malformed `Content-Length`, unknown
transfer encodings, control characters, and both framing headers together (it closes the connection). net/http decodes
chunked bodies. Paths are never normalized, and response header names keep their case. An unread body up to 256 KiB is
discarded to keep the connection; a longer one closes it after a linger of at most 2 s. `httpserver/server_test.go` covers
these cases in virtual time. The price is about 540 lines of our own, and no HTTP/2.

## Each change by itself

The first four rows remove or add one thing in the final server, in the same runs as the GET column above.

| Change | Without | With |
|---|---|---|
| Cached signing keys, GET | 29.5 (28.9-32.9), 38 allocations | 24.1 |
| One system call per response, not one each for head and body | 30.2 (29.0-33.5) | 24.1 |
| `writev`, not a copy into one buffer | 24.5 (23.4-28.0) | 24.1: within the noise. Kept because it needs no buffer |
| Access log to a file (off by default) | 24.1 | 31.7 (27.7-33.9) |
| Scanner for plain tagging documents (2637e21) | 44.1 (43.9-45.9), 94 allocations | 26.4 (24.6-27.5), 8 allocations |
| All TLS records of a response in one system call (55786d7), 20 KiB GET | 45.5 (45.1-47.7) | 34.2 (33.3-34.9) |
| The same, 64 MiB GET, CPU-ms | 55 (54-55) | 48 (44-50) |
| MD5 on its own goroutine from 1 MiB (9f4b184), one 64 MiB PUT, MB/s | 479 (479-488) | 554 (554-582), for 21% more CPU |
| The same on a 14-server cluster, 256 MiB, each run in MB/s | 403, 400, 402, 441 | 231, 631, 368, 639 |

The tagging scanner never rejects a document. Whatever it does not recognize goes to encoding/xml, and a fuzz test requires
the two to agree.

The background MD5 is the one trade-off: it copies the data once so that a single stream can reach MD5's own limit of about
640 MB/s. Two of the four cluster runs reached it, and two were slower than the inline hash. We did not find out why; the
disk and the cores were shared.

## Wrong guesses

- That avoiding the copy of the body matters at 20 KiB. It does not; the second system call does.
- That BBR's pacing inflates the cost of a loopback write. With Reno on the server's sockets a GET took 24.0 (22.5-27.1).

## What remains

Weighted by the peak's mix, the front end and the in-memory store take about 30 µs per request. System calls are 60% of a GET.
Nothing else exceeds 4%: signature check 3.8, head parsing 3.6, copying the head 3.8, deadlines 2.7, the timestamp 1.5.
A large further gain needs fewer or cheaper system calls, such as io_uring, which was not tried.

## Strings of the request head

For a while the three frequent operations let the next request overwrite the memory of their head. It was only ever measured
together with four other changes, and a handler that kept one string would have read another request's bytes. The head is
one new string again.

Three alternating runs of the GET benchmark, at a load average of 16, in CPU-µs: 29.9, 29.1 and 36.0 with recycled strings, and
27.3, 27.4 and 31.1 without them, although the latter also validates the request line and the header names. No gain to keep.

## The loop against fasthttp.Server, again

The same runs repeated the first comparison: fasthttp.Server (bf782f1) took 33.3, 36.0 and 35.5, and the loop (ea72d87) 34.8,
31.0 and 31.3. The ranges overlap, as they did then, so speed alone does not justify the loop. It stays for the behaviour in the
table above, and because three later rules need the socket: acknowledged bytes count as progress, a change whose client has gone is
not started, and TLS handshakes must be shed under overload.

The goroutine per connection was later replaced by [workers](http-workers.md), and fasthttp's parser by [a strict one](proxy-hot-path.md#garbage-and-first-touches-again) with recycled strings.
