# Warming the write and read paths

## Problem

When reads began after minutes of only writes, requests took up to 2.4 s, for 7 s. The candidates were cold block caches, a cold client, and cold code in the servers.

`bench scenario first-reads` ran twice on one cluster, each time with a new table and a new client JVM, on 8 CPUs shared with builds. The worst second had a p99 of 10.7 s
in the first run, and of 67 ms in the second. Caches and client were equally cold in both, so that leaves the servers' code, though the builds' load also varied.

`-Xlog:deoptimization=debug` showed 36 traps on one region server in the second of the first read, and about one a second before it. Only two classes were loaded in that second.
The traps were in code that reads share with writes and flushes: `RequestRunner`, the memtable's cursor, `MergingCursor`, `FrameWriter`. The optimizing compiler had
omitted each branch and receiver type that it had not seen. So the first read also sends the write path back to the interpreter, and the compiler, at its low priority,
competes with event loops that are now saturated. With idle cores the effect is small: the same code on 8 dedicated CPUs had 107 ms.

`FailoverWarmup` performs three gets and three scans. That loads classes, but the JVM starts to profile a method only after hundreds of calls.

## Options

| option | verdict |
| --- | --- |
| Generated requests through the production server and client, on a simulated network and disks | Built, as `RequestWarmup`. It covers requests, log, flushes, compactions, block loads, splits and moves. It does not cover Netty or the file servers' processes, and it also compiles the simulator |
| A private cluster on loopback sockets | Not built. It would cover Netty, but needs further ports and credentials |
| A scratch table in the real cluster | Not built. It would load the file servers and the metadata when a whole cluster restarts |
| An ahead-of-time cache with profiles | Not built. It needs a training run for each jar and JDK |

## Cost

Ten rounds took 7 s, and 21 s of CPU time, of which the warm-up's own thread used 6.4 s. Beside a closed-loop load they lasted 30 s. Therefore:

- There are six rounds, which take 15 s of CPU time, and have about 27,000 reads.
- They start once the server is ready, on a low-priority thread of their own. `FailoverWarmup` stays before that, because it [shortens the first failover](recovery-time.md).
- They end early when a shard serves 1,000 rows in one report. At first it had to serve that many of both kinds: see below.
- `cluster start` omits them above one region server per CPU.

Two consecutive starts of the default cluster took 3.86 s with this warm-up, and 3.88 s without it. The balancer [waits for the warm-up](slow-servers.md), for at most 30 s after the start of the process.

## Result

With ten rounds, the worst second of the first reads on the shared CPUs had a p99 of 20 ms, against the 10.7 s above. That is one run each, after 15 s of only writes at a quarter of
capacity, and the builds' load was lower in the later run. Six rounds, dedicated CPUs, minutes of writes, and the effect on the sustained rate were not measured.

## Beside a write load, the warm-up gained nothing

Under a load of only writes, the three servers' warm-up threads took 0.7 cores and their compilers 2.1. `first-reads` on 8-core virtual machines, with 60 to 120 s of writes, one run per figure:

| request warm-up | cores of servers; generator | worst second's p99, ms | seconds to preload 900,000 rows |
| --- | --- | --- | --- |
| All rounds | 6; 2 | 64, 92, 186, 204 | 6 to 9 |
| None | 6; 2 | 224, 260, 310, 411 | 3 to 8 |
| None, on servers that had already served reads | 6; 2 | 902 | |
| All rounds | 4; 4 | 55 | |
| None | 4; 4 | 45, 50 | |
| None, on servers that had already served reads | 4; 4 | 35 | |
| None, with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 4; 4 | 68 | |
| **Until any real load arrives** | 5; 3 | 36, 62 | |

The first two rows suggested that the warm-up matters. The third shows that the generator's own cold code was the limit on 2 cores. With more, the target of 100 ms holds without
the rounds, so they now use only idle time. Compiling without speculation gained nothing, and was not kept.
