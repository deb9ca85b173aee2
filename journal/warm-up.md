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
- They end early when a shard serves 1,000 rows of reads and of writes in one report.
- `cluster start` omits them above one region server per CPU.

Two consecutive starts of the default cluster took 3.86 s with this warm-up, and 3.88 s without it. The balancer [waits for the warm-up](slow-servers.md), for at most 30 s after the start of the process, unless the other servers are saturated.

## Result

With ten rounds, the worst second of the first reads on the shared CPUs had a p99 of 20 ms, against the 10.7 s above. That is one run each, after 15 s of only writes at a quarter of
capacity, and the builds' load was lower in the later run. Six rounds, dedicated CPUs, minutes of writes, and the effect on the sustained rate were not measured.
