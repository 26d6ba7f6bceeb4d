# Reconstruction without allocation

## Problem

`reedsolomon`'s `Reconstruct` allocates its shard lists on every call, and recomputes the rows of missing parity.
With 3 of 14 servers lagging, nearly every uncached read reconstructs.

## Choice

For each pair of 10 source indexes and 1-4 target indexes, build one encoder whose custom "parity" matrix is that
linear map, and call `Encode`. There are at most 15,015 pairs. The matrix comes from reconstructing the identity
stripe once, so the code stays the library's default one, which `TestStoredFormat` checks.

One allocation per stripe remains inside the library: its GFNI matrix escapes to the heap. Turning GFNI off shrinks
that allocation but does not remove it, and is slower except for the smallest stripes, so it stays on.

| Stripe | GFNI, 896 B allocated: encode / decode 3 | Without, 24 B allocated |
|---|---|---|
| 1 KiB | 2.2 / 1.6 µs | 1.7 / 1.4 µs |
| 16 KiB | 4.0 / 2.0 µs | 5.6 / 2.3 µs |
| 64 KiB | 10.6 / 3.9 µs | 15.2 / 7.0 µs |
| 640 KiB | 92 / 27 µs | 120 / 65 µs |

One run each of `go test ./internal/erasure -run '^$' -bench Stripe -benchmem`, on a shared AMD EPYC.
