# Runs at scale, before the reservation round

`ecstore bench` checked every answer of these runs, except listing pages. None was wrong, and no key was lost. The journal has
[the details](storage-host.md#the-second-run-on-92-machines), and [earlier builds](scale.md).

| Target, at 112,000 operations/s | Result |
|---|---|
| 600 and 1,000 servers at a GET p99 of 20 ms | The rate is held. **The latency is missed**: with routing by group, 21 to 27 ms on 600 servers and 41 to 57 ms on 1,020. Without, 35 to 58 and 87 ms. |
| On noisy machines, twice the p99 of empty processes | With routing by group, met on 600 servers at 1.2 to 1.8 times, and in two runs of three on 1,020. **Missed** without it, through HAProxy, and at 2.1 times with a process for each disk. |
| 400 CPU-µs per operation | **Missed**: 620 to 740 with a process for each machine. It is 170 to 250 at saturation, where messages share packets. |
| Throughput per machine, 92 machines against 12: 85% | Met with routing by group, at 122%. **Missed** without, at 77%. |
| 3 servers of a hot tile lag, or 16 clients list: GET p99 at most doubles | Met |
| 50 of 600 restart: no refusal, and 1.5 times the GET p99 | Met |
| An empty server rebuilds 10,000 small fragments a second | Met [without clients](../docs/operator/sizing.md#rebuilding-and-moving-data). At the peak, a machine with five empty disks rebuilds 10,300 to 13,400 in all. |
| Full redundancy an hour after the loss of a disk, at 10 Gbit/s | Extrapolated: met with one disk per machine. **Missed** with ten, which [take 1.8 hours or need 25 Gbit/s](../docs/operator/sizing.md#rebuilding-and-moving-data). |
| A page of 1,000 prefixes in 0.4 CPU-s | Met with all servers in one process, at 0.2. **Missed** on [separate machines](#listing), at 0.9. |

## Separate machines

| | |
|---|---|
| Machines | 92 virtual machines with 4 AMD EPYC cores (8 for the one with the control plane), 16 GiB and one ext4 disk. The hypervisor took up to 60% of the CPU time of some. |
| Network | A single-threaded user-space tunnel on each machine, which uses its cores. TLS between all processes. A physical network has not been measured. |
| Storage | 60 machines in 12 racks and 4 groups, with 10 or 17 servers each and default flags |
| Proxies | 32 machines, each with a proxy and its generator |
| Data | 4.3 million tiles on 600 servers and 7.3 million on 1,020, which is 100,000 fragments per server. It fits in the page cache. |

The commands are those of [`scripts/run-on-host`](../docs/development/benchmarking.md#several-machines), with `HOSTS_PER_RACK=5` and `bench --workload atlas --rate 3500 --keys N`.
Percentiles are over all generators.

### 112,000 operations/s

"By group" is `--group-affinity`, which omits the hop of a [load balancer](#through-a-load-balancer). No run had a refusal, and reads took 6.7 to 7.1 requests.
The first two rows alternated.

| Servers | Routing | Duration | GET median, ms | GET p99 of each run, ms | PUT p99, ms | CPU-µs per operation: servers + proxies |
|---|---|---|---|---|---|---|
| 600 | By group | 20 s | 4.6 to 5.3 | 24, 21, 27 | 54 to 62 | 386 + 245 |
| 600 | Any proxy | 20 s | 7.8 to 9.7 | 58, 35, 47 | 78 to 118 | 440 + 239 |
| 1,020 | By group | 15 s | 5.2 to 6.6 | 57, 41, 46 | 93 to 116 | 443 + 235 |
| 1,020 | Any proxy | 15 s | 11 | 87 | 174 | 498 + 237 |
| 600, a process each; 1 million keys | By group | 15 s | 12 | 79 | 163 | 830 + 264 |

Empty processes exchanged the same kinds of messages between those runs, without disk, TLS, HTTP or protocol work. The network and the hypervisor account for half of
the latency or more. The machines grew noisier with time: ten minutes after the first row, the same 600 servers had a GET p99 of 40 to 52 ms.

| GET p99 of empty processes, ms, if a read needs | Beside 600 servers | Beside 1,020 |
|---|---|---|
| 5 of 5 replies, any proxy | 41, 49, 45 | 51, 39 |
| 5 of 5, by group | 22, 26, 27 | 28, 27 |
| 5 of 7, by group | 13, 18, 18 | 24, 24 |
| The same with a process for each disk | 37 | |

The tunnel and kernel threads take another 500 to 850 CPU-µs per operation, and the generators 100.

### Through a load balancer

HAProxy ran on each proxy machine, and shared its cores. 600 servers, one run of 12 s each:

| Path of a request | GET median, ms | GET p99, ms | CPU-µs of HAProxy |
|---|---|---|---|
| By group, through HAProxy to the proxy on the same machine | 5.3 | 60 | 102 |
| By group, to a proxy on another machine without HAProxy | 11 | 69 | |
| HAProxy [routes by key](../docs/operator/deployment.md#routing-by-placement-group); 0.3% of the writes were refused | 15 | 210 | 110 |
| The same with `nbthread 1`, `balance leastconn` and `http-reuse always` | 14 | 109 | 78 |
| HAProxy ignores the key | 26 | 174 | 128 |

The cost of this network is per packet, so the hop alone doubles the median, and HAProxy then nearly saturates the busiest machines. Give a load balancer
processors of its own, and route by group only in one that the requests pass anyway.

### Highest throughput

A closed loop of 1,024 clients per proxy, on 1 million keys for 8 s. One small cluster refused 11 requests.

| Machines | Routing | Operations/s | Per machine | GET p99, ms |
|---|---|---|---|---|
| 12, with 80 servers; three clusters | One group | 58,000, 86,000, 92,000 | 7,100 | 94 to 216 |
| 92, with 600 | Any proxy | 506,000 | 5,500 | 150 |
| 92, with 600 | By group | 803,000 | 8,700 | 91 |

### Faults

600 servers at 112,000 operations/s by group, without a refusal. The first four rows are one run of 200 s. Before its first fault, the GET p99 of each second
was 27 to 72 ms, with a median of 39. Times count from the start of the processes, or from the command.

| Fault | GET p99 of each second, ms: median, worst | All vote after | All fragments after |
|---|---|---|---|
| 5 machines (50 servers) get SIGKILL, and start 5 s later | 34, 48 | 10 s | 15 to 21 s |
| The same; 10 servers return empty, and 10 on a copy that is 40 s old | 38, 56 | 10 to 11 s; 17 to 19 s if empty | 19 to 23 s on old disks, 35 and 46 s on empty ones |
| A rack of 5 machines loses power and its unsynced writes | 39, 50 | 10 s | 17 to 23 s |
| `node replace` of one server, whose slots go to 7 machines | 45, 55 | | 22 s |
| 3 machines with the hottest tile lag by 200 ms; 300,000 keys, all with a Zipf exponent of 0.99 | 52, 77; before the fault 65, 78 | | |

### Listing

On 600 servers at 112,000 operations/s, 16 listers on one proxy got 14 pages a second, and GET p99 over all proxies was 30 ms. Without other clients:

| Page | Median, ms | CPU-s of all servers and the proxy |
|---|---|---|
| 1,000 keys | 24 | 0.15 |
| 1,000 prefixes of 100 keys | 105 | 0.9 |

Nearly half of the servers seek once for each prefix. For prefixes of over 20,000 keys each seek reads an index block, and the page extrapolates to 4.5 CPU-s.

### Growth

With a process for each disk and 212,000 keys at 56,000 operations/s, on an earlier build, `node add` of 60 servers to 599 took about 100 s, without a refusal. It moved 269,923
fragments, against a minimum of 270,228, and left every server with 86 to 88 slots.

## 47 million fragments per server

[Sizing](../docs/operator/sizing.md#a-server-with-47-million-keys) has the memory, the disk operations and the restart of one such store.

### Catch-up

14 storage servers, each on a virtual machine with 2 AMD EPYC cores and 8 GiB, hold one 16-byte fragment of every object,
in 128 partitions. The proxy has no cache. The figures are from the first release's engine, which kept the key states in the index, and whose repair did not yield to clients.

| | 1 million objects | 47 million |
|---|---|---|
| Catch-up after 60 s and 40,000 overwrites, three runs: start to voter | 10.7 to 11.5 s | 15.4 to 18.8 s |
| Entries compared | 206,000 | 190,000 to 210,000 |
| Bytes received | 68 to 93 MB | 66 to 70 MB |
| CPU of the returning server | 8 to 10 s | 13 to 18 s |
| Its disk reads | 6,100 to 17,100 | 52,000 to 52,800 |
| Start to full redundancy | 33 to 48 s | 55 to 67 s |

The extra cost is 1.3 index reads for each changed key, which in the small index share blocks. `ecstore bench` ran at 300
operations/s through each outage, without a refusal. Disk reads are from `/proc/diskstats`. The loader leaves a fully
compacted index, and one that grew by random writes may need more reads.

To repeat it, run `ecstore init --partitions 128` for 14 servers. Then, for each server before its first start (about 7 minutes):

```sh
go run ./internal/tools/devcluster/bulkload load --objects 47000000 --control ADDRESS --secret-file FILE --name NAME --dir DIRECTORY
```

Start the servers and a proxy. `verify` reads random objects and compares their bytes; `--overwrite` writes each again first.

```sh
export AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=...
go run ./internal/tools/devcluster/bulkload verify --objects 47000000 --endpoint URL --sample 40000 --overwrite
```

## One machine

```sh
ecstore dev --dir /tmp/cluster --nodes 1000 --disks-per-host 1 &
until [ -f /tmp/cluster/cluster.json ]; do sleep 1; done
ecstore bench --cluster /tmp/cluster --rate 10000 --size median=2KiB,sigma=0.8,min=100,max=32KiB
```

On 32 cores that is ready in 9 to 12 s, and idles at 11 to 14 MiB per server and 0.2 cores in all. It holds the 10,000 operations/s for 30 s at 2,417 CPU-µs
each and a GET p99 of 141 ms. The figures for 1,000 nodes are from an earlier build, with a commit interval of 100 ms and 1 GiB of cache.

Above 200 nodes, `--disks-per-host` defaults to 10. Above 28 storage processes, `dev` gives each one processor. Above 28 nodes, each
server gets a share of 4 GiB of cache, at most 32 MiB, and a `--commit-interval` that keeps
all of them within 6,000 syncs/s. With 1,000 nodes that is 167 ms, so a PUT takes at least that long. With a process each, the cluster has
about 8,000 threads, and each proxy about 1,000 open files. `dev` checks the limits on both and prints the command
that raises one.

| 1,000 nodes on 8 AMD EPYC cores | Result |
|---|---|
| 2,000 operations/s for 20 s | No refusal; GET median 220 ms, PUT median 640 ms |
| 4,096 closed-loop clients | 5,940 answers/s at 1,138 CPU-µs each; the proxies shed 14% of the requests |
| Both proxies killed under 4,096 writers | Repair settles a backlog of 19,000 records in 70 s |
| `kill -9` of everything, then `dev` again | Ready in 43 s; all servers vote 140 s later |

Repair after such an event connects each server to all its peers. That raises its memory to about 21 MiB.

Memory is the proportional set size. The resident size shows another 39 MiB of executable, which all processes share.

`--nodes 600` with the default 10 disks per process, on 16 cores with 100,000 keys, holds 20,000 operations/s for 20 s at 575 CPU-µs each and a GET p99 of 26 ms.
On 32 cores, just after the load, it answers 28,900 of 30,000/s and 38,900 of 40,000/s, at 550 to 630 CPU-µs. Neither rate holds: about 2% are refused,
and GET p99 is 230 and 545 ms (one run each).
