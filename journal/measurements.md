# Defaults of the dev cluster, and open questions

## Problem

The proxies use more CPU than the storage servers but get only half of the cores, and fsyncs are expensive. Would more
proxy threads or rarer commits help? `tiles` at `6c13f6b`, three interleaved 5 s runs of each option:

| Option | Saturation, thousand/s | GET p99 at 56,000/s, ms | CPU-µs at 56,000/s |
|---|---|---|---|
| Proxy `GOMAXPROCS=8` (kept) | 85, 95, 99 | 9.8, 7.9, 48.9 | 324, 310, 300 |
| 10 | 102, 99, 83 | 27.0, 7.1, 7.0 | 325, 320, 323 |
| 14 | 97, 92, 95 | 6.2, 6.6, 6.5 | 338, 331, 333 |
| `--commit-interval=3ms` | 74, 101, 91 | 7.0, 8.3, 5.8 | 300, 289, 284 |

Saturation does not separate them. 14 threads had the steadiest p99 but cost 7% more CPU, and the host's other tenants
disturbed several runs. A 3 ms interval saves 7% of CPU but would delay writes at low load. No default changed.

The counts were compared again later, and changed: [proxy-hot-path.md](proxy-hot-path.md).

## Open questions

- `cold` misses its GET p99 in some 60 s runs: 25.6 and 26.6 ms against 10.9. Their write p99 was 154 and 179 ms against 27, so
  the disk is a suspect.
- `tiles` with 200,000 keys at 70,000/s has episodes of 3 to 5 s, about 40 s apart, in which the generator falls behind.
  **Wrong guess: index compactions,** which take a processor for a second and can coincide. Pacing them to a quarter of a processor
  (396d21c) gave a GET p99 of 643, 426 and 320 ms against 1,688, 561 and 684, with as many episodes, and was reverted. In a later
  run the mean flush of the virtual disk went from 0.1 to 1 ms while the median write went from 15 to 50-120 ms, and a run
  without that had no episode. At 20,000 writes/s, 100 ms fill the generator's default connections, and GETs then wait for one.
  Why the disk slows down is not known.

## cf33af5 against the first release

47b30e3 and cf33af5 alternated three times on a 32-vCPU AMD EPYC (family 25) with 79 GiB of free disk. Both used the generator of cf33af5 with
`--max-connections 8192`. No run failed the history check. Each cell has the three runs in order; a p99 of 10027 means that over 1% were refused.

```sh
TILE_KEYS=20000 scripts/run-benchmarks out tiles@1024c:12:6,56000:1:5,90000:1:5,112000:1:6+contended@1024c:2:6,112000:1:6+tiles@125000:1:6
scripts/run-benchmarks out cold@512c:3:6 layer-get@32c:3:4+layer-range@64c:3:4 layer-put@32c:2:5 tiny@1024c:5:6 wide@256c:4:6
```

| Scenario | Commit | Operations/s | MB/s | GET p50/p99, ms | Write p99, ms | CPU-µs | Requests per GET | Refusals |
|---|---|---|---|---|---|---|---|---|
| `tiles@1024c` | 47b30e3 | 97014, 115761, 116346 | 1997, 2432, 2165 | 4.9/16.3, 3.7/10.8, 3.6/10.6 | 40, 37, 35 | 208, 172, 171 | 7.2, 7.1, 7.1 | 0, 0, 0 |
| `tiles@1024c` | cf33af5 | 96814, 97868, 103376 | 1941, 1709, 1905 | 3.7/12.0, 3.9/12.2, 4.4/13.1 | 56, 63, 38 | 193, 195, 193 | 6.5, 6.6, 6.6 | 0, 0, 0 |
| `tiles@56000` | 47b30e3 | 55918, 55921, 55926 | 1008, 1037, 965 | 1.8/5.6, 1.7/4.0, 1.8/4.0 | 12, 10, 11 | 297, 284, 283 | 6.5, 6.5, 6.5 | 0, 0, 0 |
| `tiles@56000` | cf33af5 | 55906, 55796, 55910 | 1017, 979, 1056 | 2.0/4.9, 2.1/6.1, 2.0/4.9 | 24, 49, 14 | 271, 292, 288 | 6.0, 6.1, 6.0 | 0, 0, 0 |
| `tiles@90000` | 47b30e3 | 89632, 89623, 89667 | 1575, 1629, 1552 | 2.8/9.6, 2.8/9.0, 2.7/8.2 | 30, 54, 35 | 196, 192, 185 | 6.8, 6.8, 6.8 | 0, 0, 0 |
| `tiles@90000` | cf33af5 | 89633, 89662, 89648 | 1586, 1719, 1537 | 3.0/10.1, 3.1/9.1, 3.1/9.3 | 41, 32, 36 | 187, 192, 195 | 6.3, 6.4, 6.3 | 0, 0, 0 |
| `tiles@112000` | 47b30e3 | 104757, 111527, 111558 | 1780, 1994, 1934 | 5.6/10027.0, 3.4/10.8, 3.3/10.9 | 10027, 33, 34 | 195, 175, 173 | 7.5, 7.1, 7.1 | 12366, 0, 0 |
| `tiles@112000` | cf33af5 | 111439, 104111, 106441 | 2030, 2072, 2069 | 4.3/14.3, 4.7/217.1, 5.1/226.3 | 37, 651, 485 | 179, 186, 187 | 6.7, 7.0, 7.0 | 0, 0, 0 |
| `contended@1024c` | 47b30e3 | 107003, 113747, 114016 | 1988, 2100, 2099 | 4.1/12.4, 3.5/9.2, 3.4/9.6 | 59, 51, 51 | 189, 172, 171 | 8.0, 8.1, 8.3 | 0, 0, 0 |
| `contended@1024c` | cf33af5 | 108124, 103431, 104776 | 2035, 1909, 1922 | 3.8/11.1, 4.1/13.4, 4.5/14.1 | 73, 65, 52 | 176, 187, 193 | 8.0, 7.9, 8.1 | 0, 0, 0 |
| `contended@112000` | 47b30e3 | 111363, 111303, 111303 | 2053, 2045, 2046 | 4.3/13.8, 3.5/27.0, 3.5/29.6 | 56, 68, 79 | 184, 172, 173 | 8.5, 7.9, 8.1 | 0, 0, 0 |
| `contended@112000` | cf33af5 | 111336, 111436, 111444 | 2071, 2045, 2076 | 4.2/35.8, 5.0/18.2, 4.2/13.4 | 86, 75, 49 | 178, 184, 178 | 8.0, 8.3, 8.3 | 0, 0, 0 |
| `tiles@125000` | 47b30e3 | 119203, 124401, 124496 | 2312, 2296, 2237 | 8.3/10027.0, 5.0/16.2, 4.1/12.9 | 10027, 40, 36 | 181, 169, 164 | 7.7, 7.3, 7.2 | 32145, 0, 0 |
| `tiles@125000` | cf33af5 | 124413, 123199, 114256 | 2383, 2076, 1951 | 8.0/32.3, 9.7/67.6, 7.9/331.8 | 60, 10027, 10027 | 176, 178, 175 | 6.9, 7.0, 7.2 | 0, 2739, 7531 |
| `cold@512c` | 47b30e3 | 45408, 52533, 51974 | 840, 975, 962 | 4.4/13.1, 3.7/11.2, 3.6/11.1 | 124, 64, 57 | 449, 387, 388 | 10.6, 10.3, 10.4 | 0, 0, 0 |
| `cold@512c` | cf33af5 | 50042, 58515, 47592 | 930, 1081, 876 | 2.3/7.5, 3.0/8.5, 2.2/7.5 | 74, 119, 92 | 325, 311, 337 | 5.2, 5.1, 5.2 | 0, 0, 0 |
| `layer-get@32c` | 47b30e3 | 3482, 3562, 3427 | 6965, 7124, 6854 | 9.0/15.4, 8.8/14.9, 9.1/15.9 |  | 6774, 6621, 6907 | 10.1, 10.1, 10.1 | 0, 0, 0 |
| `layer-get@32c` | cf33af5 | 8252, 8300, 8204 | 16504, 16601, 16407 | 3.1/17.5, 3.1/15.5, 3.2/15.2 |  | 2162, 2146, 2166 | 6.0, 6.0, 6.0 | 0, 0, 0 |
| `layer-range@64c` | 47b30e3 | 14839, 14563, 14501 | 3890, 3818, 3801 | 4.3/7.6, 4.3/7.7, 4.4/7.6 |  | 1521, 1553, 1560 | 10.0, 10.0, 10.0 | 0, 0, 0 |
| `layer-range@64c` | cf33af5 | 32827, 33041, 32492 | 8605, 8661, 8518 | 2.0/3.7, 1.9/3.6, 2.0/3.6 |  | 547, 536, 547 | 6.0, 6.0, 6.0 | 0, 0, 0 |
| `layer-put@32c` | 47b30e3 | 390, 331, 324 | 780, 661, 648 |  | 270, 272, 255 | 17169, 15623, 16889 |  | 0, 0, 0 |
| `layer-put@32c` | cf33af5 | 333, 484, 325 | 667, 969, 650 |  | 311, 264, 295 | 15734, 15179, 15506 |  | 0, 0, 0 |
| `tiny@1024c` | 47b30e3 | 106104, 103009, 107006 | 9, 8, 9 | 4.2/12.2, 4.4/13.1, 4.2/12.1 | 35, 36, 36 | 201, 209, 200 | 6.9, 6.9, 6.8 | 0, 0, 0 |
| `tiny@1024c` | cf33af5 | 118650, 118328, 114490 | 10, 10, 9 | 3.7/9.7, 3.7/10.1, 3.8/10.3 | 34, 34, 36 | 169, 170, 176 | 5.9, 5.9, 5.9 | 0, 0, 0 |
| `wide@256c` | 47b30e3 | 46354, 48129, 52206 | 4274, 3078, 3778 | 2.9/9.9, 2.2/6.7, 2.6/8.2 | 57, 58, 22 | 431, 384, 396 | 6.7, 6.7, 6.7 | 0, 0, 0 |
| `wide@256c` | cf33af5 | 38098, 48897, 37124 | 3277, 3329, 3080 | 2.2/6.5, 2.4/6.8, 2.3/7.0 | 72, 27, 103 | 443, 417, 451 | 6.4, 6.4, 6.4 | 0, 0, 0 |

The loss with 20,000 hot keys remains: `tiles@1024c` is 15% below the release, and was 11% below at 7de25ce (102,200 against 114,300).
`wide` was equal at b77c821 (46,500 against 46,700) and is 21% below here. Its two slow runs have a write p99 of 72 and 103 ms against 27 ms, and
`layer-put` of the unchanged release fell from 1.13 to 0.66 GB/s between the two comparisons, so the disk is a suspect. Its latency was not recorded.
The order is not symmetric: the scenarios of cf33af5 always began directly after five minutes of `atlas` and the deletion of its data.

`atlas` had 3 million keys for cf33af5 (`atlas@1024c:22:10,112000:3:60,100000:2:30` on one cluster) and 1 million for the one run of 47b30e3
(`atlas@1024c:22:10`). The step at 100,000/s follows the overloaded one, and was not measured on a new cluster.

```text
47b30e3, run 1
atlas@1024c 48034/s 110MB/s get=11.5/32.1ms write=118ms cpu=513us(124+389) rss=1079/488MiB generator=40us requests=8.2/25 preload=1000000/39s
cf33af5, run 1
atlas@1024c 100762/s 233MB/s get=4.5/12.2ms write=40ms cpu=206us(96+110) rss=1506/538MiB generator=34us requests=5.8/22 preload=3000000/103s
atlas@112000 110611/s 256MB/s get=5.3/303.1ms write=10027ms cpu=195us(96+100) rss=1506/554MiB generator=28us requests=5.8/28 late=0.4/248.8ms in_flight=1974 unanswered=80145 refusal=10.0/238.6ms
atlas@100000 96200/s 229MB/s get=4.3/352.3ms write=10027ms cpu=213us(109+103) rss=1507/554MiB generator=31us requests=5.9/28 late=0.4/246.8ms in_flight=2264 unanswered=111084 refusal=0.6/387.1ms
cf33af5, run 2
atlas@1024c 107692/s 255MB/s get=4.2/11.3ms write=35ms cpu=193us(94+99) rss=1505/542MiB generator=33us requests=5.8/24 preload=3000000/104s
atlas@112000 111120/s 258MB/s get=5.1/164.9ms write=10027ms cpu=193us(97+96) rss=1505/550MiB generator=28us requests=5.9/28 late=0.4/130.0ms in_flight=1799 unanswered=44784 refusal=5.3/284.7ms
atlas@100000 95992/s 227MB/s get=5.6/278.5ms write=10027ms cpu=219us(111+108) rss=1505/573MiB generator=31us requests=5.9/27 late=0.4/183.3ms in_flight=2620 unanswered=98724 refusal=0.6/248.8ms
cf33af5, run 3
atlas@1024c 88314/s 206MB/s get=4.0/11.6ms write=125ms cpu=216us(105+111) rss=1488/533MiB generator=36us requests=5.8/27 preload=3000000/110s
atlas@112000 109467/s 258MB/s get=5.6/148.5ms write=10027ms cpu=195us(100+95) rss=1505/555MiB generator=29us requests=5.8/27 late=0.4/103.4ms in_flight=2206 unanswered=149230 refusal=1.2/380.9ms
atlas@100000 99131/s 230MB/s get=4.1/266.2ms write=578ms cpu=210us(104+105) rss=1505/552MiB generator=30us requests=5.9/28 late=0.3/183.3ms in_flight=1541 unanswered=16138 refusal=4.7/323.6ms
```

## Hot keys again, without `atlas` before them

In the series above only the candidate ran after `atlas`, whose deleted files can slow the disk. The rows were repeated with the same steps for both commits.
The wait is the time for which the host withheld processors.

```
candidate commit 9fee221b2f36 (start 47b30e3d7c3e); 32 cores, AMD EPYC; every run rc=0

run 1: start 47b30e3d7c3e wait_seconds=124.64
tiles@1024c 75453/s 1361MB/s get=8.1/26.6ms write=45ms cpu=242us(122+120) rss=813/235MiB generator=42us requests=7.1/23 preload=20000/1s
tiles@112000 104893/s 1800MB/s get=11.7/10027.0ms write=10027ms cpu=192us(112+79) rss=1282/253MiB generator=39us requests=7.8/23 late=0.5/38.7ms in_flight=2809 unanswered=45943 refusal=0.6/7.1ms
contended@1024c 79078/s 1470MB/s get=8.3/23.6ms write=49ms cpu=223us(121+102) rss=1283/257MiB generator=42us requests=8.6/27
contended@112000 103776/s 1927MB/s get=11.3/10027.0ms write=10027ms cpu=190us(115+75) rss=1458/290MiB generator=39us requests=9.3/27 late=0.5/103.9ms in_flight=3024 unanswered=45312 refusal=1.2/14.0ms
wide@256c 49613/s 3559MB/s get=2.9/8.8ms write=19ms cpu=405us(201+204) rss=923/138MiB generator=63us requests=6.7/23 preload=7000/1s

run 2: candidate 9fee221b2f36 wait_seconds=4.13
tiles@1024c 95063/s 1955MB/s get=5.2/16.6ms write=39ms cpu=207us(119+88) rss=1174/288MiB generator=40us requests=6.7/23 preload=20000/1s
tiles@112000 109119/s 2158MB/s get=16.6/216.1ms write=10027ms cpu=195us(115+80) rss=1498/324MiB generator=39us requests=7.1/27 late=0.4/56.6ms in_flight=3736 unanswered=17313 refusal=55.6/270.3ms
contended@1024c 98437/s 1822MB/s get=5.5/19.3ms write=44ms cpu=205us(118+87) rss=1499/371MiB generator=39us requests=8.4/28
contended@112000 111460/s 2070MB/s get=5.7/19.6ms write=54ms cpu=185us(110+76) rss=1496/427MiB generator=35us requests=8.5/28
wide@256c 46088/s 4308MB/s get=2.9/8.3ms write=25ms cpu=441us(231+209) rss=1241/142MiB generator=70us requests=6.4/24 preload=7000/1s

run 3: start 47b30e3d7c3e wait_seconds=1.5
tiles@1024c 113346/s 2092MB/s get=3.8/11.3ms write=36ms cpu=177us(107+70) rss=899/250MiB generator=36us requests=7.1/23 preload=20000/1s
tiles@112000 111565/s 2003MB/s get=4.0/15.2ms write=41ms cpu=182us(110+71) rss=1063/270MiB generator=35us requests=7.1/26
contended@1024c 113455/s 2143MB/s get=3.6/9.9ms write=51ms cpu=174us(109+65) rss=1178/313MiB generator=36us requests=8.5/27
contended@112000 111368/s 2059MB/s get=3.4/10.0ms write=51ms cpu=171us(107+63) rss=1319/323MiB generator=33us requests=8.0/27
wide@256c 52386/s 3609MB/s get=2.6/7.7ms write=20ms cpu=391us(198+193) rss=922/148MiB generator=61us requests=6.7/23 preload=7000/1s

run 4: candidate 9fee221b2f36 wait_seconds=1.17
tiles@1024c 107986/s 1981MB/s get=4.3/12.5ms write=34ms cpu=184us(108+76) rss=1192/305MiB generator=37us requests=6.6/27 preload=20000/1s
tiles@112000 111445/s 1994MB/s get=6.4/63.5ms write=95ms cpu=187us(110+77) rss=1485/346MiB generator=36us requests=6.8/23
contended@1024c 107117/s 2003MB/s get=4.5/14.2ms write=46ms cpu=189us(112+77) rss=1485/393MiB generator=38us requests=8.3/28
contended@112000 111367/s 2069MB/s get=5.0/16.9ms write=53ms cpu=184us(109+74) rss=1485/401MiB generator=34us requests=8.4/28
wide@256c 47784/s 3849MB/s get=2.7/7.7ms write=25ms cpu=433us(225+208) rss=1267/149MiB generator=67us requests=6.3/26 preload=7000/1s

run 5: start 47b30e3d7c3e wait_seconds=1.04
tiles@1024c 115697/s 1994MB/s get=3.7/10.5ms write=41ms cpu=174us(106+68) rss=901/269MiB generator=35us requests=7.1/23 preload=20000/1s
tiles@112000 111557/s 1934MB/s get=3.5/11.4ms write=34ms cpu=176us(108+67) rss=1044/286MiB generator=34us requests=7.1/23
contended@1024c 113917/s 2096MB/s get=3.5/9.8ms write=51ms cpu=172us(107+64) rss=1167/319MiB generator=36us requests=8.3/27
contended@112000 111322/s 2085MB/s get=3.3/9.3ms write=52ms cpu=171us(108+63) rss=1304/324MiB generator=34us requests=8.0/27
wide@256c 55693/s 3365MB/s get=2.4/6.7ms write=19ms cpu=370us(190+180) rss=938/151MiB generator=58us requests=6.7/23 preload=7000/1s

run 6: candidate 9fee221b2f36 wait_seconds=0.54
tiles@1024c 107230/s 2122MB/s get=4.4/12.7ms write=34ms cpu=186us(109+77) rss=1181/291MiB generator=38us requests=6.6/23 preload=20000/1s
tiles@112000 111416/s 2137MB/s get=4.6/22.7ms write=51ms cpu=182us(107+75) rss=1449/355MiB generator=34us requests=6.7/24
contended@1024c 107575/s 1988MB/s get=4.4/13.6ms write=46ms cpu=187us(111+76) rss=1449/406MiB generator=37us requests=8.3/28
contended@112000 111446/s 2073MB/s get=4.7/16.3ms write=57ms cpu=182us(108+74) rss=1449/424MiB generator=34us requests=8.3/28
wide@256c 49257/s 3804MB/s get=2.6/7.3ms write=21ms cpu=422us(221+200) rss=1330/144MiB generator=65us requests=6.4/26 preload=7000/1s
```

## Five minutes at the peak

One cluster of 196fcfb with 3 million keys, on AMD EPYC family 26. The guess was that 112,000/s would hold, since it does for 8 s with 300,000 keys (GET p99 11.8 to 13.4 ms
at 06912f4 on family 25, against 64 ms to refusals at ebf5e02). It did not: 3.5% were refused. A second run of 120 s answered 96,100/s. In its first 35 s the processors waited for the disk
up to 17% of the time, and afterwards the host took 4 to 17% of them. The profile was as flat as with few keys. Whether compaction's writes or the host's other tenants
slow the disk was not separated.

## Commits of the current figures

| Figures | Commit |
|---|---|
| `atlas` with 3 million keys | cf33af5; at 80,000/s and 40,000/s ed452d3; with 300,000 keys 06912f4; HTTPS f40f298 |
| Steady state and faults | 196fcfb |
| The comparison with the first release | cf33af5; the repeated rows 9fee221 |
| Peers and d18d176 | 9373ce2 |
| The S3 timings | a07ca00 |
| 600 and 1,020 servers | cf33af5 |
| 5,526,000 seeds: 91 ranges from 9700000001, a million apart | 2491e57 |
