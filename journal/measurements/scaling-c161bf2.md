# The full size at commit `c161bf2`

These are the figures before the redesigns that [full-size-run.md](full-size-run.md) measures.

The design point is 600 region servers, 40,000 regions, 50,000 clients and 80,000 rows a second. The system ran at that size with no wrong
result and no failed request. **It missed the latency and recovery targets there**, with 24 region servers on each 8 virtual cores.

Each figure before the [sizing guide](../../docs/scaling.md#sizing-for-3-tb-a-day) is from a single run of commit `c161bf2`. A range covers that run's generators or machines.

| scenario | target | measured | result |
| --- | --- | --- | --- |
| [Full size](#full-size): write; read; split stall p99 | 50; 25; 50 ms | 84 to 91; 37 to 49; 394 to 867 ms | Missed |
| The same at half the density | The same | 46 to 48; 18 to 21; 117 to 165 ms | Met, except for the stall |
| [CPU time a row](#cpu-time-and-memory), at 133 rows/s a server | 250 µs | 680 µs in region servers, and 160 in file servers | Missed |
| [50,000 stale clients and a power loss](#stampede), under the full load | No failed request; split stall p99 of 2 s | None; 0.5 s | Met |
| [Loss of a machine; then of a second](#failures) | 5 s each | 7.3 s; 5.6 s | Missed |
| [Master failover](#failures) | 5 s | 4.8 s | Met, barely |
| [Cold start](#failures) | 25 s | 51 s | Missed |
| [800,000 rows/s](#800000-rows-a-second) on 24 machines | Held, at a write p99 of 100 ms | Held, at 180 to 261 ms; in a second run, at 107 to 192 | Latency missed |
| [Scale-out](#scale-out) to 24 machines | 85% of linear, from 3 | 117% from 3, which were unusually slow; 71% from 6 | Missed from 6 |

[Moves, reference debt, a 10 GiB split, 20,000 splits an hour, 400,000 regions and the fault harness with 100 servers](scaling-0.1.md) were measured only with version 0.1.

## Hardware and method

| | |
| --- | --- |
| Machines | 25 virtual machines with 8 vCPUs (AMD EPYC), 32 GiB and a virtual disk ran a file server and region servers each, started by `deploy/start-host`. Eight with 4 vCPUs ran three coordinators, two masters and five generators, and one with 8 the stampede |
| Disturbance | Other tenants took up to 3 of a machine's cores (steal time). One machine that was about four times slower than the others was replaced before these runs. With it, a trial had a write p99 of 450 ms |
| Memory | The hypervisor reclaims free pages, so the first write to a page costs about 4.5 ms per MiB |
| Network | User-space tunnels with a minimum round trip of 1.3 ms. With plain TCP streams between 24 machines, each received 236 to 381 MB/s |
| Real | The numbers of processes, regions, clients, rows and reads a second; three replicas with fsync; the default log size; the balancer |
| Scaled down | Regions hold under 1 MB, not 10 GB, and splits were requested. At full size and half density, region servers were [lean](../../docs/scaling.md#many-servers-on-one-machine). TLS was off |
| Checks | Generators check every read, and [audit](../../docs/reference/benchmarks.md#what-is-checked) all their rows at the end. `check` passed after the last fault |

## Full size

Five generators shared one table, each with its own [`--partition`](../../docs/reference/benchmarks.md#the-fleet-workload):

```sh
regionstore bench fleet --table fleet --partition 1/5 --rate 16000 --vehicles 80000 --regions 8000 \
  --clients 2 --splits-per-hour 400 --max-region-size 10GiB --warmup 50s --duration 10m
```

At half the density, the same machines had half of the servers, regions, vehicles and rows. Latencies are in ms. A generator has fewer than 100 splits, so its stall p99 is its maximum.

| servers | seconds | write p50 | write p99 | read p50 | read p99 | splits | stall p50 | stall p99 | stolen cores: mean; worst machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600 | 600 | 30 to 38 | 84 to 91 | 11 to 18 | 37 to 49 | 335 | 91 to 161 | 394 to 867 | 0.3; 1.1 |
| 300 | 100 | 17 to 18 | 46 to 48 | 5 to 7 | 18 to 21 | 60 | 31 to 65 | 117 to 165 | 0.3; 1.4 |

In the last 30 s of the first row, a second table of 40,000 regions was created and the balancer moved 2,000 regions. Those seconds are over half of all with a write p99 above 100 ms.
The median second misses the targets too, with a p99 of 51 to 65 ms for writes and 30 to 45 for reads.

**A write waits for the slowest of its requests.** A batch of 50 random rows is about 48 requests, and reaches nearly every machine. The mean request took 6 to 10 ms in its server, and longest on the machine with the most steal time.
The event loops waited for a CPU longer than they ran, although three of a machine's cores were idle. At half the density, with as much steal time, they waited 0.4 times as long as they ran.

**A split waits for the master.** Regions were offline for 111 ms on average, while the master's event loop, which commits each split, was 85% busy. Each generator [lists the table's regions](../../docs/reference/benchmarks.md#the-fleet-workload) about once a second.
In a profile at half the density, those lists were 45% of that loop's time, and the servers' reports, which a list refreshes, 25%. No run without the lists confirms this cause.

### CPU time and memory

| process | cores | µs a row | resident memory |
| --- | --- | --- | --- |
| A machine's 24 region servers | 2.2 (1.4 to 2.8) | 680 | 290 MiB each |
| Its file server | 0.5 | 160 | |
| Its tunnel | 0.6 | 200 | |
| The active master | 1.3 | 16 | 2.4 GiB |

A server's 133 rows a second are too few to share group commits, so nearly every row costs three replica appends. [The journal](../decisions/lean-servers.md#wake-ups) divides that cost.

### Stampede

`bench stampede --partition 6/6 --clients 6` ran beside the five generators, in a common table of 6,000 regions. The 40,000 regions of the first table were idle. It warms 50,000 clients, each with its own id, location cache and
retry state. It then splits all 701 regions that they use, moves a daughter of each, and releases the clients at once. Each writes a row and reads it back, and latency counts from the release. The clients share one process and its sockets.

A machine with 24 servers lost power within a second of the release. Its regions were online after 1.9 s, with logs of up to 32 MB.

| operations | p50, ms | p99 | longest | failed |
| --- | --- | --- | --- | --- |
| A stale client's write and read | 849 | 1,828 | 2,099 | 0 |
| The generators' writes, over 90 s | 31 to 35 | 604 to 852 | 1,933 | 0 |
| The stalls of their 50 splits | 198 to 227 | 307 to 485 | 485 | 0 |

The stale clients sent 23,268 lookups to region servers, and none to the master.

### Failures

The first three faults were 20 s apart, with 85,000 regions in two tables. The machines were lost under the full load, and the master during the audit. A log held up to 70 MB, from 15 minutes of writes without a flush.

| fault | detected after | recovered after | where the time went |
| --- | --- | --- | --- |
| A machine loses power, with 3,500 regions | 1.1 s | 7.3 s | Each log was replayed by two servers, in up to 5.5 s |
| All processes of a second machine are paused permanently | 1.1 s | 5.6 s | The same |
| The master is killed | 0.8 s | 4.8 s | 3.6 s passed between opening the metadata region and becoming active |
| All 630 processes are killed and started, with one table of 40,000 regions and no load | | 51 s; half of the regions after 36 s | A master was active after 15 s. The servers then replayed 42 GB of logs at once, in a median of 14 s each and at most 30 |

During the cold start, the master declared 20 running servers dead, 16 of them for a second without a response. They registered again, and their regions' logs were replayed a second time.

**Recovery time follows the log size.** The machine in the stampede, whose logs were mostly under 13 MB, recovered in a quarter of the time.

## 800,000 rows a second

Each of 24 machines ran a file server, a generator, and one region server with one shard, 3 GiB of heap and a 1 GiB block cache:

```sh
regionstore bench fleet --table fleet --partition 1/24 --rate 33334 --vehicles 20000 --regions 192 \
  --clients 2 --no-splits --warmup 40s --duration 45s
```

| machines | rows/s | write p50, ms | write p99 | the median second's write p99 | read p99 | stolen cores: mean; worst machine |
| --- | --- | --- | --- | --- | --- | --- |
| The first 24 | 800,500 | 49 to 64 | 180 to 261 | 88 to 117 | 54 to 93 | 0.5; 3.0 |
| With the two most disturbed ones replaced | 800,300 | 44 to 55 | 107 to 192 | 81 to 104 | 48 to 76 | 0.2; 1.9 |

No resource was saturated on average. In the first run, an event loop took 0.6 cores and a tunnel 0.6, and 3.6 cores were idle. A machine sent 45 MB/s, with at most 4 TCP retransmissions a second.
Smoothed round trips were 9 to 10 ms, and 21 ms on the machine that lost 3 cores. The master [evicted](../../docs/internals/master.md#slow-and-new-servers) that machine's regions during the measurement.
The second run had less steal time and a lower p99, but no run was free of it.

## Scale-out

Every machine ran a file server, two region servers like those above, and a generator with a table of its own across all
servers: `bench workload bulk --closed-loop 8 --warmup 30s --duration 20s`. The three smaller clusters ran at the same time, on different machines.

| machines | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| rows/s | 281,700 | 926,000 | 1,496,300 | 2,629,100 |
| rows/s per machine | 93,900 | 154,300 | 124,700 | 109,500 |
| MB/s that a machine sent | 145 | 223 | 195 | 157 |
| idle cores per machine | 3.6 | 2.9 | 3.3 | 3.6 |
| most stolen cores on one machine | 0.6 | 0.9 | 0.6 | 0.5 |
| regions evicted, including warm-up and audit | 0 | 71 | 227 | 223 |

The three machines are a poor baseline: [others wrote half as much again](../decisions/network-limits.md), and the cause was not found. Six machines are near the tunnels' limit. Larger clusters are below it,
probably because a generator has only eight batches in flight, and each waits for its slowest server.

**The master evicts regions from working servers under this load.** It lowered a weight 34 times on 24 machines, where no fault was injected. It declared no server dead.
