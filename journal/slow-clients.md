# Slow clients

## Problem

A download held 896 KiB, and up to six times that, for as long as its client read. An upload held 4.1 MiB. Between 128 and 219
slow readers, or 46 slow writers, made a proxy refuse every other large transfer. A slow reader of an inline object held up to
640 KiB outside any budget, and each stalled TLS connection 128 KiB more.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A minimum transfer rate | Cuts off clients that do nothing wrong |
| One chunk per download, one stripe per upload | 3,000 downloads or 300 uploads fill the budget, and quick clients lose their prefetch |
| Always copy through a small buffer | A copy and a system call per 16 KiB for every client |
| **Pin up to two thirds of a budget; beyond that hold 16 KiB** | Chosen. Quick clients on an unloaded proxy take the old path |

A download without a pin copies 16 KiB at a time, so its stripe can be dropped while it waits: after 20 ms if memory is scarce,
and otherwise after 1 s. Its read-ahead then restarts from one chunk and doubles, which bounds the bytes fetched twice.

An upload cannot fetch its bytes again, and parity needs a whole stripe. Without a pin it receives each piece into an unlinked
file, and takes memory only to encode and send it. An inline response uses the same file, because its version may be gone when
the client continues. Blocks of the file have checksums. At most 32 uploads hash MD5 in the background, with 1.5 MiB each.

## Measurements

One proxy, 14 servers and a Python client on 4 cores of a busy machine. The stalled clients have a 16 KiB receive buffer and
1,400-byte segments, and transfer a 16 MiB object. Another client then does a GET and a PUT of 16 MiB. One run each.

| Stalled clients | Refused, before | Other GET and PUT, before | Refused, after | Other GET and PUT, after | Peak RSS, after |
|---|---|---|---|---|---|
| 300 downloads | 172 | 503, 503 | 0 | 21 ms, 68 ms | 245 MiB |
| 4,000 downloads | 3,872 | 503, 503 | 0 | 37 ms, 77 ms | 473 MiB |
| 300 uploads | 254 | 87 ms, 503 | 0 | 65 ms, 160 ms | 167 MiB |
| 4,000 uploads | 3,954 | 118 ms, 503 | 0 | 119 ms, 213 ms | 385 MiB |

The heap limit was 1,472 MiB, so the RSS includes garbage. 4,000 stalled readers of one cached 600 KiB tile raised it from
219 to 291 MiB: they shared one buffer before, and are now counted, and spooled, separately.

Eight quick clients, alternating, in MiB/s. The noise is larger than any difference.

| | Before | After |
|---|---|---|
| GET | 1,268, 1,013, 1,339 | 1,679, 1,160, 1,195 |
| PUT | 341, 308, 407 | 374, 345, 328 |

## Found on the way

Under the race detector an old test failed in half of its runs. A download kept one source for each index. If that was a
handoff holder and it failed, the index was lost although its home slot had it open, and a download aborted with 10 servers up.
It now asks the home slot. The test's other half had assumed that handoff fragments are gone once a version is complete; they
stay readable for 6 s, so it now restarts the servers first.

## A home slot that opens late

`TestDownloadUsesTheHomeSlotOfAFailedHandoffHolder` failed in 11 of 640 loaded runs. The two that were traced had reads of 26 and 27
requests instead of 28, so a home slot had no stream yet. The download opened it, but each stripe asked for an index only once.
Such an index now gets the one retry that a lost stream gets.

## Sources by slot instead of by index

The two fixes above treated symptoms: a download kept one source for each index and allowed each stripe one retry. A test of
`transfer` against mock servers in virtual time then found six more ways to abort with 10 reachable indexes:

| Ordering | Cause |
|---|---|
| A handoff holder replies after the home slot, which then fails | The read passes on only the first copy of an index |
| A handoff holder answers its second request after the read has ended | Only its home index was guessed |
| The read's second request to a slot is still queued | The window and its retry both overtook the open |
| A home slot is not the source of its index for 60 s | Only sources got keep-alives |
| A spare slot is restarting when the download opens it | Its second request was never used |
| One connection is reset while four servers are down | Only `expired` was retried |

A download now keeps a set of open indexes and a request count for each slot, and a stripe keeps its windows by slot. Before it
aborts, a stripe asks every slot for every missing index. That needs no knowledge of what the read saw, and a slot without a copy
sends only a status. Passing duplicates on from the read, or using the marker's slot list, would each have fixed part of the first two rows.

The seeded schedules stop servers until only 10 indexes are certain, so these rates say nothing about production.

| Version | Aborted downloads |
|---|---|
| Before 24cfdfd | 1,722 of 3,000 |
| 24cfdfd | 1,640 of 3,000 |
| By slot, three broadcasts 0.5 s apart | 7 of 50,000. In the three examined, a server that lagged for over 2 s failed a window, which spanned all three. |
| By slot, each broadcast waits for the replies to the last | 0 of 200,000 (`go test ./internal/proxy/transfer -seeds 200000`) |

No version exceeded two requests for a slot. The price is a later abort: 1 s with five stopped servers, and four transport
timeouts instead of one with five frozen ones. A healthy download sends the same 10 windows for each stripe.

## Documents

XML bodies and listing pages were outside every budget: 1,000 stalled DeleteObjects took a proxy to 4.1 GiB, and 300 unread
pages held 1.35 GB. A semaphore around the whole request would bound that, but a dozen stalled clients would then block every
listing. Documents therefore follow the rule for object bytes. While a client sends or reads one, it is in pinned memory or
in a spool. Working memory is reserved only between the last byte received and the first byte sent.

Limits on depth and counts are in a token reader between two `xml.Decoder`s. Counting tokens is not enough, because the decoder
collects all attributes of a tag before it returns: the bytes per token are limited too.

## A reader that slows down

A client that read 16 MiB at once and then 12 KiB/s was disconnected. Linux wakes a writer when a third of its send buffer is
free, which at 4 MiB takes 110 s. A blocked write now polls `SIOCOUTQ` 16 times per timeout. That alone is marginal: a receiver
announces no window below a sixteenth of its buffer, which is 384 KiB, or 32 s, of a 6 MiB one. The buffer grows only
when the client has read quickly, so the timeout grows with the bytes that the connection has delivered.

## Detailed rules

### The last piece on a slow link

The wait of a piece for its windows fails only if the client has left, or if servers that the piece needs have acknowledged nothing for 5 s. A piece does not wait for the slowest servers. They share a bounded amount of unsent bytes, and repair rebuilds the fragments that they miss.

Only the last piece and its commit must fit into the deadline. When pieces are slow, an upload therefore ends with an empty piece, and its commit takes the connection for reads. A last piece that is late nevertheless gets `SlowDown`, and
has no effect. Below 6 Mbit/s, a single piece outlasts the deadline.
