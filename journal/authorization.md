# Authorization

## Actions

At 47b30e3 a write was authorized by its HTTP method and bucket. A key for one bucket could therefore make it public, and a GET or
a copy returned tags to a caller who was refused `?tagging`. Each route now names an action, and handlers check every further key.
A test over all routes caught the one route that was given a wrong action, CompleteMultipartUpload.

| Question | Decision |
|---|---|
| A copy whose caller may not read the source's tags | It succeeds without them. A refusal only for tagged sources would show which objects have tags |
| `--bucket tiles/contractor` | Stored as `tiles/contractor/`. As a plain prefix it would include `contractor2/` |
| CreateBucket with a scoped key | Succeeds if it changes nothing, because rclone sends one before it uploads |

## Bucket IDs

| Store key | Result |
|---|---|
| The name, plus a counter from its second use | Needs a record of every deleted name, and 47b30e3 has left objects under names without one |
| The ID alone | Logs and reports would not show the bucket |
| **`name:ID/key`, with 40 random bits** | Chosen: 9 more bytes per key. A bucket without an ID keeps `name/key` |

The object of a PUT that loses its race with DeleteBucket stays under the old ID. Nothing removes it yet.

## Cost of a policy

A 19 KB policy with 10 resources of `*a` 500 times and one action repeated 600 times cost 83 CPU-s per GET.

| Change | Time per evaluation |
|---|---|
| The actions of a statement are a bit set, so its patterns run once | 1/600 of that, 140 ms (computed) |
| Shift-And instead of `regexp` | 0.11, 0.13 and 0.14 ms (`BenchmarkExpensivePolicy`, on a shared machine) |

A limit on wildcards was the alternative. It would have closed buckets whose stored policy exceeds it.
