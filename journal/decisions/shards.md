# Several event loops in one region server

## Problem

Three region servers have three event loops. On 8 cores they capped the write rate with cores idle, read-only workloads used 3 cores,
and five processes did worse than three.

## Options built

| option | design | where |
| --- | --- | --- |
| **Shards** | Each loop has its own incarnation, log, regions and connections. They share the JVM, the pools and the port | The default |
| Shared connections | Shards, but a client has one connection per process, and the receiving shard forwards the rows | `061c514`, removed by `ba851da` |
| Pipelining | One loop runs the handlers. An I/O thread reads, decodes, encodes and writes for accepted connections | `484db2f`, removed by `ba851da` |

A [shared log](#a-shared-log) was built later. Here its message rate was imitated, by doubling `log.group-commit-interval` for two shards.

## Measurements

Servers ran on 8 of 32 virtual cores, and the generator on 8 others. The remaining cores and the disk were overloaded (load average 30 to 100). Each cell is
**one run** of a new cluster, with 2 to 12 s of warm-up and 2 to 9 s of measurement, so it includes much JIT compilation. Latency is only a hint, and so is any difference under a
fifth. No run had a violation. "3 × 2" is three processes of two shards.

`bench fleet --vehicles 40000`. Cells are server µs a row, then write p50 and p99 in ms.

| layout | 80,000 rows/s | 280,000 rows/s |
| --- | --- | --- |
| 3 × 1 | 57; 3.2; 22 | 20.0; 7.5; 76 |
| 3 × 1, loops pinned | | 24.1; 13; 84 |
| 3 × 1, pipelined | 61; 3.7; 19 | 21.6; 9.3; 55 |
| 3 × 2 | 87; 12; 60 | 24.6; 17; 159 |
| 3 × 2, commit interval doubled | 85; 12; 68 | |
| 1 × 3, with the memory of three | | 17.9; 7.0; 150 |
| 1 × 3, shared connections | | 17.7; 7.0; 31 |

`bench workload`, on 300,000 rows. Cells are the rate a second, then server µs per operation or row.

| layout | gets | 12-row scans | rows of full scans | rows of bulk batches |
| --- | --- | --- | --- | --- |
| 3 × 1 | 109,000; 30 | 151,000; 24 | 5.2 million; 0.71 | 464,000; 14.9 |
| 3 × 1, pipelined | 98,000; 39 | 67,000; 68 | 4.2 million; 1.07 | 537,000; 14.4 |
| 3 × 2 | 122,000; 42 | 161,000; 33 | 6.4 million; 0.67 | 484,000; 16.3 |

The pipelined scans ran half an hour after the others, and with less warm-up, so they overstate its loss. In the other scans the generator used about five of its
cores with four client threads, and may have been the limit.

## Decision

**Shards, and few of them.** Pipelining saved no CPU time beyond the noise and raised no read rate, and it can take only the socket work off one loop. Shards let one process use a
whole machine, and three shards cost a tenth less than three processes.

**Wrong guess:** that more loops on the same 8 cores would help the fleet. Six loops were worse than three at both rates: a client's batch becomes twice as many requests, and twice as many
logs commit. They gained reads only 6 to 22%. So a process gets one shard per two CPUs, and a local cluster, whose file servers need half of the machine, one per four.
The default local cluster on 8 cores remains 3 × 1.

Shared connections tied on the servers and saved the client a tenth of its CPU time. They are not the default, because every read of another shard would cross threads twice, and one shard's
long step would delay the requests of all. Reads were not measured with them. The forwarding remained [until 0.4.0](old-clients.md), since a 0.1 client knows no shard index.

## One port

Firewall rules allow one port, and a 0.1 client parses only `HOST:PORT`. So a location has a separate shard index, and a connection starts with 8 bytes that name it. They precede TLS, which lets
the channel change its loop before it has any state. The master's heartbeats use such connections too: forwarded by shard 0, they would make its long step look like the death of all shards.

## What else had to change

- **The log's segment size is divided too.** At first only `region.log-max-size` was. In the simulation, writes then stalled for up to 3.5 s: a log is truncated in whole segments, and one segment exceeded the limit.
- The failure detector waits longer when many servers are unresponsive. It counts processes, or one paused process would extend its own timeout.
- No shard of a draining process is a target of moves, even before its own heartbeat says so.

## Costs

Each shard has a copy of the cluster map, a ZooKeeper session and its own heartbeats, and a client has a connection to each shard that it uses. A cluster of 600 servers with several shards each was not
measured. Memory is divided statically, so a single hot region can use only its shard's part of the cache. Lean servers have one shard, and no router in their request path.

## On an idle machine

`43d9467` against `fc4cbdf`, by turns, three times. Each turn ran both of the following clusters at once, on 8 cores each, with 8 more for each generator.

| one region server, a second, over 3 s | 1 shard, pinned | 4 shards |
| --- | --- | --- |
| Gets | 120,000; 126,000; 126,000 | 221,000; 231,000; 238,000 |
| 12-row scans | 57,000; 63,000; 62,000 | 126,000; 127,000; 134,000 |
| Rows of full scans, millions | 1.4; 1.5; 1.7 | 2.9; 3.3; 3.8 |

| 3 × 1, offered 400,000 rows/s, over 10 s after 20 s | pinned | not pinned |
| --- | --- | --- |
| Rows a second, including the backlog | 381,000; 504,000; 496,000 | 387,000; 424,000; 437,000 |
| Server µs a row | 20.7; 15.6; 15.9 | 19.1; 17.6; 17.1 |

All six fleet runs were seconds behind, with 7.4 to 7.9 cores busy, so CPU time per row limits that rate, and not the number of loops. Neither 400,000 rows/s at a p99 of 50 ms nor the read targets were met.

**Pinning was unsettled.** `fc4cbdf` removed it after the single run at 280,000 rows/s, and because it covered only shard 0. Here its median under overload is 17% better. The ranges overlap, and the
unpinned runs had the busier second cluster beside them. Longer runs [restored it](peak-rate.md) for servers with one shard.

## Recovery

With 3 × 2 at 80,000 rows/s on 16 cores, six kills stalled a range for 281 to 617 ms. With 3 × 3 at 40,000 rows/s on overloaded cores, one run had a median of 0.9 s, and another 5.5 s with
three false detections, against 1.5 s for 3 × 1. The cause of that run's stalls was not established.

## A shared log

`4b29029e` lets all shards write one log, and `f4296932` removes it. Each shard keeps its log id and LSNs, and passes each turn's entries and barriers to the loop of shard 0 in one task.
Its log record points to the physical log, which a replay filters.

`bench fleet --vehicles 50000` for 20 s after 35 s, with the servers on 5 cores of an 8-core virtual machine. Cells are server µs a row in two runs, with separate logs and then with a shared one. No run had a violation.

| layout | 80,000 rows/s | shared | 160,000 rows/s | shared |
| --- | --- | --- | --- | --- |
| 3 × 1 | 36.5; 40.1 | | 23.5; 25.8 | |
| 3 × 2 | 51.5; 46.8 | 43.1; 44.5 | 29.8; 27.7 | 30.2; 25.8 |
| 1 × 3 | 45.3; 44.2 | 37.7; 40.6 | 28.2; 27.4 | 28.9; 27.3 |

It saves 5 to 17% at the lower rate, and nothing near saturation, where commits are large anyway. No layout with it beat 3 × 1, so it does not raise the peak rate.
With 1 × 3 it also raised the write p50 from 3.7 to 6.5 ms. By design, fencing one shard fences all, a long step of shard 0 delays every commit, and a replay reads the other shards' entries.
So it was **not kept**. Its recovery is untested: the cluster simulation had finished no run with it when it was stopped after 80 s.
