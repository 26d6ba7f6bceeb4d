# The baseline

The tag `baseline` is commit `d18d176`. These are its three runs, alternated with `b49f5a2` and driven by that commit's
generator, on the machine of `docs/performance.md`. All passed the history check.

| Scenario | Throughput | GET p99, ms | Cluster CPU-µs per operation |
|---|---|---|---|
| `tiles@1024c` | 62,162, 74,544, 80,856/s | 35.3, 28.8, 26.5 | 363, 309, 283 |
| `tiles@40000` | As offered | 81.9, 39.2, 35.8 | 507, 518, 507 |
| `contended@1024c` | 56,570, 57,118, 62,410/s | 43.3, 43.8, 42.0 | 403, 414, 378 |
| `cold@512c` | 31,952, 34,883, 38,117/s | 45.6, 42.2, 37.1 | 726, 667, 614 |
| `closed@64c` | 22,468, 24,229, 24,467/s | 4.1, 4.1, 4.2 | 747, 707, 699 |
| `layer-get@32c` | 5,971, 6,154, 6,281 MB/s | 18.3, 17.8, 17.4 | 7,990, 7,965, 7,994 |
| `layer-put@32c` | 1,041, 1,097, 1,097 MB/s | | 23,018, 22,426, 19,937 |
| `layer-range@64c` | 3,544, 3,566, 3,652 MB/s | 8.4, 8.4, 8.0 | 1,744, 1,759, 1,738 |
