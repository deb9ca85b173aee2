# Version 0.1 at full size

The design point is 600 region servers, 40,000 regions, 50,000 clients and 80,000 rows a second. The system ran at that size with no wrong
result. **It missed the latency targets there**, with 24 region servers on each 8 virtual cores.

**Every figure in this entry is from a single run of version 0.1's code**, which had no shards, no shared journal on file servers, no zstd and no
detection of slow servers. [The manual](../../docs/scaling.md) has the runs that were repeated with 0.2. Commit `301d7a6` stands for the code up to it, and `0873573` for the code around it,
which changed moves, takeovers and the rewrite of references.

| scenario | target | on | code | result |
| --- | --- | --- | --- | --- |
| [Full size](#full-size) | Write and read p99 of 50 ms, split stall p99 of 100 ms | 600 servers | `301d7a6` | Missed |
| [Master failover](#failures) | 5 s | 600 servers | `301d7a6` | Met, barely |
| [Cold start; loss of a machine](#failures) | 30 s; 5 s | 600 servers | `301d7a6` | Missed |
| [The same](#failures-of-96-servers) | The same | 96 servers | `0873573` | Met at this size |
| [Fault harness](#the-fault-harness) | Passes | 100 servers | `0873573` | Met on 32 cores, **failed** on 8 |
| [A move's stall](#moves-and-balancing) | 100 ms | 6 servers | `0873573` | Met at p99 |
| [Stampede of 50,000 clients](#stampede) | p99 of 2 s, no load on the master | 600 servers | `301d7a6` | Met |
| [Reference debt](#reference-debt) | At most twice the usual read p99; drains to zero at a p99 of 50 ms | 9 servers | `0873573` | Met |
| [A 10 GiB split](#a-10-gib-split) | No copy, and a small region's stall | One region | `301d7a6` | Met |
| [Scale-out](#scale-out) | 80% of linear | 3 to 24 machines | `301d7a6` | Missed |
| [20,000 splits an hour](#headroom) | Sustained | 600 servers | `301d7a6` | Rate met, in a short run |
| [400,000 regions](#headroom) | Served | 48 servers | `301d7a6` | Met |
| [800,000 rows/s](#headroom) | Served | 24 machines | `301d7a6` | Missed |
| [1,000,000 files](#headroom) | ZooKeeper still fails over | 3 coordinators | `301d7a6` | Met |

## Hardware and method

| | |
| --- | --- |
| Machines | Virtual machines with 8 vCPUs (AMD EPYC), 32 GiB and a virtual disk. At full size, 25 ran a file server and 24 region servers each. Eight with 4 vCPUs ran the coordinators, masters and generators |
| Disturbance | Other tenants took up to 1.7 of a machine's cores for minutes, and 4.6 at times (steal time) |
| Network | User-space tunnels with round trips of 2 to 3 ms. At full size they took about 1.3 cores of each machine |
| Real | The numbers of processes, regions, clients, rows and reads a second; three replicas with fsync |
| Scaled down | Regions hold under 1 MB, not 10 GB, and splits were requested. Region servers were [lean](#many-servers-on-one-machine) |

The runs on three machines used default settings with a 3 GiB heap and a 1 GiB block cache. A fourth machine ran the coordinators, masters and generator.

## Full size

Five generators ran this, each on a table of its own. Four of them had `--no-splits` instead of the two split options.

```sh
regionstore bench fleet --table t1 --rate 16000 --vehicles 80000 --regions 8000 --clients 2 \
  --splits-per-hour 2000 --max-region-size 10GiB --warmup 25s --duration 10m
```

The smaller steps have the same 133 rows a second and 67 regions per server, and one generator. Latencies are in ms, and no operation failed.

| servers | machines | seconds | write p50 | write p99 | read p50 | read p99 | splits | stall p50 | stall p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 3 | 30 | 8 | 19 | 6 | 12 | 17 | 15 | 27 |
| 60 | 3 | 60 | 16 | 44 | 5 | 16 | 34 | 23 | 52 |
| 200 | 10 | 30 | 33 | 62 | 13 | 37 | 17 | 34 | 109 |
| 600 | 25 | 600 | 60 to 63 | 160 to 162 | 13 to 16 | 57 to 63 | 334 | 43 | 117 |

![Write and read p99 of each second at full size](scaling-0.1-full-size.svg)

**The slowest machine sets the latency.** A batch of 50 random rows is about 48 requests, reaches nearly every machine, and ends
with the slowest. Four minutes of the servers' own metrics, which leave out the network to the client:

| machines | stolen cores | mean write request, ms | requests above 32 ms |
| --- | --- | --- | --- |
| 3 | 0.9 to 1.7 | 27 to 30 | 32 to 38% |
| 22 | up to 0.8 | 9 to 17 | 0.3 to 7% |

The others were about 70% busy. A server's 133 rows a second were too few to share group commits, so nearly every row cost three replica
appends. A region server took 180 MiB of resident memory and 21 threads. The active master used 0.35 cores and 530 MB of heap.
Regions had 1.0 files at the start and 2.9 at the end.

### Failures

These followed the full-size run under the same load, with 70,000 regions and logs of up to 20 MB.

| time | fault | result |
| --- | --- | --- |
| 0 s | Master killed | Its successor was active after 4.9 s |
| 13 s | A machine paused for 10 s | Its servers were declared dead after 0.9 s. Of their 2,900 regions, 64% were online after 5 s and 99% after 8 s |
| 30 s | Another machine killed | Its regions went to the emptiest servers, all on the machine that had just resumed. Some replays took over 30 s, and about 500 batches per generator timed out. One of the five audits timed out too |
| later | All 630 processes killed and started | A master was active after 20 s, 99% of the regions were online after 35 s, and all after 38 s |

Since these runs, the master spreads replays over hosts and limits their number per host, which addresses the second and third rows. That was measured on
[96 servers](#failures-of-96-servers).

`fault-test --seeds` ran its workload and history checker on this cluster during the first three faults: 30,883 acknowledged operations, 112 splits and 40 moves,
with no violation.

## Many servers on one machine

The [lean servers](../../docs/scaling.md#many-servers-on-one-machine) of these runs had `-Xmx640m`, huge pages, `region.memtable-memory=256MiB`, `storage.block-cache-size=96MiB`, `region.log-max-size=20MiB` and `log.segment-size=4MiB`.

### Failures of 96 servers

Four machines ran a file server and 24 lean region servers each, without the balancer. A fifth ran the coordinators, masters and
`bench fleet --rate 12800 --vehicles 20000 --regions 6400 --no-splits --clients 2`. Logs held about 10 MB.

| fault | servers | result |
| --- | --- | --- |
| All processes of one machine paused permanently | With the cache, without the warm-up | Declared dead after 1.6 s. Half of their 1,600 regions were online after 2.6 s, and all after 3.4 s. No operation failed |
| All 105 processes killed and started | The same | A master was active after 4.8 s, and all regions were online after 11.9 s |
| The same | Without the cache, with the warm-up | 15.0 s and 23.3 s. The master waited for the file servers, which started after 9 to 13 s |

### The fault harness

`fault-test --duration 4m --seed 7301 --region-servers N` ran all processes on one machine. The histories show no wrong result. The run on 32 cores,
at commit `daec0ef`, passed. **Both runs on 8 cores failed on time.** Do not put that many servers on so few cores.

| servers | cores | faults | splits | moves | settling after a power loss of all JVMs (30 s are promised) | split p99 (2 s are promised) |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 32 | 55 | 883 | 298 | 15 s | 0.5 s |
| 50 | 8 | 49 | 338 | 125 | 42 s | 5.6 s |
| 100 | 8 | 34 | 309 | 123 | 59 s. The final restart exceeded its 60 s, so the table was not audited | 2.3 s |

## Moves and balancing

`bench moves --regions 200 --rate 10000 --vehicles 50000` moves every region in turn under load, while a probe writes and reads its range. Six servers ran on three machines.

| stall p50, ms | stall p99 | longest | write p99 of all batches |
| --- | --- | --- | --- |
| 29 | 57 | 119 | 36 |

The stall of a [move](../../docs/internals/architecture.md#moves-and-merges) is about seven round trips in series: the hand-over, the target's log append and commit, the client's redirect, and its first write. A server's first
moves, which the benchmark leaves in its warm-up, are slower.

With `301d7a6`, a fourth server joined three with 4,000 regions, at 20,000 rows/s. It had 483 regions after 10 s, and 547 when the costs were even, since the busiest
regions move first. The write p99 of that minute was 77 ms.

## Stampede

`bench stampede` warms 50,000 clients, each with its own id, location cache and retry state. It splits 2,000
regions, moves 2,000 daughters, and releases all clients at once. Each writes a row and reads it back, and latency
counts from the release. The clients shared one process with 6 event loops and their sockets. The cluster had 600
servers, 30 on each of 20 machines, and 40,000 other regions.

| clients | p50, ms | p99, ms | failed | lookups at the master | at region servers |
| --- | --- | --- | --- | --- | --- |
| stale caches | 1,169 | 1,536 | 0 | 0 | 60,343 |
| empty caches (`--cold`) | 1,130 | 1,368 | 0 | 0 | 55,640 |
| stale, with `--no-defences` | 2,361 | 2,624 | 0 | 50,056 | 0 |
| current caches, for comparison | 577 | 1,007 | 0 | 0 | 42,849 |

`--no-defences` ignores the location in a rejection and asks the master for one region per lookup; backoff stays on.
Two thirds of the p99 is the time that one machine needs to send 100,000 requests. A client also starts a lookup when a call
has waited for 300 ms, which explains the last row.

With `--own-sockets --vehicles 10000`, one region server held 10,005 connections over the loopback interface. The
release had a p99 of 1.2 s and no failure.

## Reference debt

`bench debt --rate 10000 --vehicles 50000 --duration 20s` runs the fleet's load on a cluster with `region.automatic-compaction=false`. It splits
every region to a split depth of ten, moves half of the daughters at each depth, and then compacts the table. Nine servers ran on three machines. The table
grew to 4,094 regions with 67,000 references and 23 files per region. No operation failed.

| phase | seconds | write p99, ms | read p99 |
| --- | --- | --- | --- |
| before | 20 | 17 | 11 |
| 4,092 splits and as many moves | 60 | 60 | 28 |
| in debt | 20 | 20 | 12 |
| compaction | 56 | 32 | 15 |
| garbage collection | 5 | 17 | 11 |

References and garbage drained to zero, at 1,200 references a second. `region.reference-rewrite-rate` sets that pace, at 150 a second on each server. The first two seconds of the compaction had a
write p99 of 82 and 166 ms. Reads in debt profit from the prefetch of a moved region's small files, which larger regions get only for their indexes.

Two runs of `301d7a6` in which two servers were killed during the splits also drained to zero without a failed operation.

A split causes at most one rewrite of its parent, and splits in quick succession share it: a split depth of ten rewrote the table once, or 213 KB per split. So 2,000 splits
of 10 GB are 20 TB, or 33 GB on each of 600 servers. At the default 48 MiB/s per server, that takes 11 minutes.

## A 10 GiB split

`bench fleet --regions 1 --vehicles 1950000 --rate 20000 --splits-per-hour 0 --max-region-size 10GiB` preloaded 58 million
rows into one region, which split by size under the load. The same server had just run that load with a limit of 32 MiB. Load splits and the balancer were off.

| | 10 GiB, one split | 32 MiB |
| --- | --- | --- |
| Longest gap of the stall probe | 18 ms | Median 21 ms of 12 splits, at most 185 ms |
| Offline, by the server's metric | 11 ms | Mean 20 ms of 15 splits |

No data was copied: a file server grew by under 10 MB in the 5 s of the split. Compaction then rewrote the references in under 2 minutes, and the whole run's write p99 was 58 ms.
The audit of 62 million rows passed.

## Scale-out

Every machine ran a file server, two region servers, and a generator with a table of its own across all
servers: `bench workload bulk --closed-loop 8 --warmup 30s --duration 20s`. The most disturbed of the 25 machines was left out.

![Throughput on 3, 6, 12 and 24 machines](scaling-0.1-machines.svg)

| machines | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| rows/s | 336,600 | 536,800 | 1,022,800 | 1,725,300 |
| share of linear growth | 100% | 80% | 76% | 64% |
| most stolen cores on one machine | 0.1 | 0.9 | 0.8 | 1.8 |

From 6 to 24 machines, growth is 80% of linear. The machines were 30 to 60% idle: tables are spread evenly and a batch waits for its slowest server, so the
slowest machine limits all. With `--closed-loop 32`, one of the 24 machines lost 4.6 cores to other tenants, and the cluster wrote about 960,000 rows/s. That version's balancer
did not [detect slow servers](../../docs/internals/master.md#slow-and-new-servers).

## Headroom

| dimension | result | limit |
| --- | --- | --- |
| 20,000 splits an hour | 497 splits in 90 s at full size. Write p99 was 104 to 173 ms, no worse than at 2,000 an hour. The stall's median was 47 ms, and its p99 207 ms | Not reached. The benchmark runs a probe per split |
| 400,000 regions, on 48 lean servers with 1.5 GiB of heap | Eight empty tables of 50,000 regions took 2 to 4 s each, and 21 s in all. After two kills of the master, its successor was active in 4.3 and 4.0 s. It used 0.3 cores | Every region server holds every location. Regions with files take longer to load, as the failover at full size shows |
| 800,000 rows/s, on 24 machines with one server and one generator each | 777,000 rows/s for 45 s with no failed operation. Write p50 was about 190 ms, and read p99 340 to 630 ms | Each batch is about 21 requests. The machines sent over 100,000 packets a second through their tunnels, with 3 to 4 cores idle. The [packet rate](../decisions/network-limits.md) is the likely limit |
| 1,000,000 catalog entries | Synthetic ZooKeeper nodes of the catalog's shape. Of three coordinators killed in turn, one stopped writes for 3.4 s, and the others for under 0.3 s. A restarted coordinator ran after 5 to 6 s, with 1.8 GB resident | Give coordinators 4 GiB of heap |
