# Mechanisms that made incidents worse

**Problem.** On one machine, operations failed after a killed server had returned, and some kills left seconds of backlog. On several, the balancer evicted and fenced healthy servers.

**Method.** `bench local --scenario` ran on 8-core virtual machines, with the servers on five cores, **where event loops are not pinned**, and the generator on three. Each figure is one run.
Capacity varied from 135,000 to 413,000 rows/s, and equal runs differed fourfold in their stalls, so small gains cannot be seen. A stall is the report's `longest_stall_ms`.

## A returning server saturates its machine

| `machine-loss`, by turns on three machines | `8a40548` | before this entry's changes |
| --- | --- | --- |
| Load, thousand rows/s | 124; 105; 88 | 143; 131; 103 |
| Stall of the loss, s | 1.2; 1.1; 1.6 | 1.0; 1.6; 1.4 |
| Stall after the return, s | 0.5; 1.1; 0.8 | **3.7; 2.0; 1.1** |

**This regression is not fixed.** Part of it is a load that is 15 to 24% higher, but at 120,000 rows/s the stall was still 1.1 to 4.1 s. No operation failed in these runs.
Two of four `server-restart` runs had failures. In the one that was examined, the backlog had reached the client's `maxPendingBytes`.

The new JVM's start, compilers and warm-up take the last idle cores. Each surviving event loop then waits for a CPU half of the time, against a tenth before, although threads with the nice value 12
get over two cores. The request warm-up extends that period to between 22 and 35 s, and the new server takes no load meanwhile.

Scheduling modes were switched every second during the return. Cells are the region servers' loops together, in percent of a core, on three machines.

| mode | running | waiting for a CPU |
| --- | --- | --- |
| Unchanged | 102 to 108 | 106 to 125 |
| Time slices of 0.3 ms for normal threads | 110 to 114 | 89 to 108 |
| Time slices of 10 ms for background threads | 114 to 116 | 83 to 97 |
| Compilers and warm-up in `SCHED_IDLE` | 116 to 135 | 63 to 94 |
| All background threads in `SCHED_IDLE`, which [starves flushes](log-speed.md#trade-offs) | 124 to 132 | 43 to 62 |
| Pinned loops. The file servers' wait rose from about 80 to 130 | 130 to 144 | 41 to 54 |

| attempt, none of which was kept | result |
| --- | --- |
| Compilers in `SCHED_IDLE` for whole runs | `server-restart` still stalled for 7.6 s, with 21,986 failures. Capacity was only 174,000 to 202,000 rows/s |
| No request warm-up | The p99 reached 2.3 to 6.8 s, in three runs |
| A pre-touched heap and fewer collections in the generator, whose collector takes half a core during a backlog | The p99 reached 0.8 and 3.3 s. The collector's work is an effect |

## The backlog after a kill

In the two slowest kills, the replays had ended after 0.6 and 1.0 s. The compilers of region servers, file servers and the generator then took two to three cores for several seconds, and no server core was idle.
The probable cause is that the first failover deoptimizes compiled code. That was not traced.

The client also combines its retries into requests of 512 KiB, which servers [throttle as bulk work](overload.md). One survivor had a p90 of 32 ms for reads and 512 ms for writes, while it was 54% busy.
A client that combined small calls only up to 128 KiB was built. **It was dropped:** it won four of seven pairs, lost goodput under overload, and failed `OverloadTest#sendsStartedOperationsAheadOfABacklogOfCalls`.

| pairs on one machine each | 512 KiB | 128 KiB |
| --- | --- | --- |
| `server-restart` at 168,000 rows/s: stall of the kill, s | 1.1; 1.7; 1.5; 2.2 | 1.2; 1.2; 1.5; 2.4 |
| Stall after the return | 5.4; 1.2; 0.8; 3.3 | 0.9; 1.8; 1.3; 2.3 |
| `machine-loss` at 120,000 rows/s: stall after the return | 1.1; 4.1; 3.7 | 2.3; 2.0; 2.4 |
| `overload`: goodput, thousand rows/s | 188; 143 | 171; 133 |

`cluster-restart` caught up in no version, `8a40548` included. Writes flow after 12 s or more, and twelve cold JVMs then take over 25 s to approach the load, while operations reach `maxPendingBytes` or their timeout.

## The balancer

| observation | cause | change |
| --- | --- | --- |
| After a restart of 120 servers, 929 evictions and three fences followed the replays within 9 s | The 10 s of grace counted from the takeover, and a new master knew of none | They count from the last report with an unfinished replay, and apply to all servers |
| Servers were demoted while the median heartbeat was 259 ms late | The test for saturation ignored the median's latency | There is no outlier above a median delay of 50 ms |
| Eight moves began within a second of the last replay | Nothing prevented them | Balancing waits for 4 s |
| On congested links, shards got the weight 0 while 0 to 6% busy, or 72% beside a median of 65% | A late heartbeat was taken for a pause | It counts only if the busy time, which includes pauses, is high too |

In `BalancerTest`, a congested link now causes no move instead of 30. These rules were not measured again on separate machines. Before the busy time was also compared with the median, `slow-server` was still fenced in two of two runs.
Their stalls were 4.4 and 6.4 s, and the second had 4,243 failures. Both had the 128 KiB client.

## CPU saturation

`cpu-saturation` runs 32 spinning sessions for 10 s, so the cluster's session gets a quarter of a core. In earlier logs, seven of ten terms ended because the master took its own log for the only stalled one.
Timeouts now grow after a pause that most servers have survived. The master's own pauses do not count, because an activation has them just when a lost machine must be detected.

| four trials on each of two machines | before | after |
| --- | --- | --- |
| False failovers | 7; 4 | 1; 1 |
| Median stall, s | 14.0; 11.4 | 15.2; 12.2 |

**Wrong guess:** that the failovers caused the stalls. The cluster cannot serve while it has no CPU time. In both remaining failovers the master reached no region server. That timeout now has the same margin, which was not measured.
