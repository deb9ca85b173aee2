# Slow, new and stopping servers

## Problem

A region server that was stopped for 300 ms of every 400 raised the median of a batch from 4 to 133 ms, indefinitely. The failure detector
counts only unbroken silence. The balancer saw the server's low rate, and gave it more regions. It also gave a restarted JVM its full share after 5 s.

## The signal

| option | verdict |
| --- | --- |
| The time of requests in the server | Used, as the p90 of reads and of writes. It shows queues and a slow log, but not the wait in socket buffers during a pause |
| The round trip of heartbeats | Used. Ten probes a second already exist, and need no load, so a drained server is still measured. The shortest round trip is subtracted, so that a distant site is not slow. Heartbeats bypass the request queue, so they do not suffice |
| Latencies reported by clients | Not built: old clients send none, and one slow client would blame every server |
| CPU time | Not built: it does not tell a stopped process from an idle one |
| Execution time of requests | Used only to limit what a target may receive. It omits socket work and flushes, so it underestimates saturation |

Each latency is compared with the median of the shards that have it. With idle shards counted as 0 ms, a slow file service would make every writing shard an outlier.

## The response

TiKV evicts all leaders of a slow store. That suits a stalling process, but a machine with half its CPU can still carry load, and a new process needs a ramp in any case.
One weight per shard covers all three. [The manual](../docs/master.md#slow-and-new-servers) has the rules. Their constants were chosen by reasoning, and not tuned.

In the simulation (`BalancerTest`, 4 servers with 30 regions each):

| case | result |
| --- | --- |
| One server stopped for 300 ms of every 400, for 40 s | Empty within 10 s, by exactly 30 moves |
| The same for all region servers, all file servers, or the master | No move |
| A pause of 700 ms every 6 s | No move |
| A server that is slow whenever it has a region | 5 drains in 4 minutes |

## Measurements

Each row is one run of `bench local --scenario`, with 40,000 vehicles, 3 region servers on 8 CPUs, and 3 s to measure capacity. "Shared" CPUs also ran builds.
No run had a wrong answer.

| scenario | CPUs | result |
| --- | --- | --- |
| `slow-server`, 110,000 rows/s | Shared | Weight 0 after 3 s. All 18 regions had moved, and the p99 fell from about 1,400 to 23 ms, after 14 s |
| `server-restart` at 70%, 162,000 rows/s | Shared | 14 moves. 3 of the 35 seconds after the return had a p99 above 100 ms, the worst 141 ms |
| `server-restart` at 70%, 445,000 rows/s | Dedicated | **A miss:** the p99 rose to 3.8 s, and was 2.3 s after 32 s |
| The same **without** weights and the request warm-up, 377,000 rows/s | Dedicated | 5 of 32 seconds above 100 ms, the worst 394 ms |
| `server-restart` at 90%, 260,000 rows/s, 2 shards, first rules | Shared | **No recovery** in 25 s, and operations failed |
| The same with the final rules, 325,000 rows/s | Shared | No result: the cluster was overloaded before the kill |

In the first row, the moves took 10.5 s, as two batches, because the master's requests arrived in different polls. Late moves now join a batch until its flush. That gain was not measured.

In the third row, two event loops had 70% of the capacity of three. The p99 had reached 0.9 s before the first move, which waited 7 s for the warm-up, and the ramp then took 12 s for 12 regions.
The weight rose in its small steps, so the master did not see an overload: probably the backlog was in the clients. Utilization should be tried as the trigger of the fast ramp.

The older code did better in the fourth row. Its load was 15% lower, and its two survivors kept up, so the rows are not a fair pair. Still, the slow start probably
does harm when the survivors are saturated.

The run at 90% disproved two rules:

- An overloaded cluster did not wait for the warm-up. The cold server's first moves then took 9 s, and the p99 rose from 0.5 to 6 s. It now always waits.
- A shard with a p90 of 512 ms was demoted beside a median of 128 ms. Request latencies now count only while the median is within the thresholds.

A machine that has lost half its CPU, and separate machines, were not measured.

## Hand-over

A stopping server moved 32 regions at a time, and each group cost two prefetches, a flush and a commit in series. Now 512 moves are in progress, in batches of 256. For 1,200
regions, the simulation needs 18 hand-over requests instead of 152. A batch still copies at most 4 MiB of entries, which each attempt divides among the regions that remain.

| SIGTERM with 1,220 regions, 40,000 rows/s and 5 splits a second, on shared CPUs, one run each | until exit | write p99 of the worst second | of the 27 s run |
| --- | --- | --- | --- |
| 32 at a time | 6.4 s | 335 ms | 30 ms |
| Batches of 256, and the request warm-up | 2.4 s | 373 ms | 127 ms |

So more regions share each stall. Batches are still per table, so a server with one region in each of many tables gains nothing.

`tableId=N does not exist` came from a target that had answered its first heartbeat, and would get the cluster map with its second. With that gap stretched to 300 ms, 40 regions
needed 136 attempts. A server is now a target only once it has a map, and they need 40.
