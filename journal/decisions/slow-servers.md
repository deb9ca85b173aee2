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
| The event loop's busy time | Added [later](#saturation). It is not proportional to the load, so it cannot limit what a target receives |

Each latency is compared with the median of the shards that have it. With idle shards counted as 0 ms, a slow file service would make every writing shard an outlier.

## The response

TiKV evicts all leaders of a slow store. That suits a stalling process, but a machine with half its CPU can still carry load, and a new process needs a ramp in any case.
One weight per shard covers all three. [The manual](../../docs/internals/master.md#slow-and-new-servers) has the rules. Their constants were chosen by reasoning, and not tuned.

In the simulation (`BalancerTest`, 4 servers with 30 regions each):

| case | result |
| --- | --- |
| One server stopped for 300 ms of every 400, for 40 s | Empty within 10 s, by exactly 30 moves |
| The same for all region servers, all file servers, or the master | No move |
| A pause of 700 ms every 6 s | No move |
| A server that is slow whenever it has a region | 5 drains in 4 minutes |

## Measurements

These are of the first design. The later sections have what followed from them.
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

## A stalled server cannot move its regions

"VM" figures below are single runs on 8-core virtual machines, with the servers on five cores, data in memory and 30,000 vehicles. The same cluster's capacity varied
up to twofold between runs there, so they show mechanisms, and no small differences. To compare at equal load, the generator's rate was fixed.

Detection took 3 s, but at 70,000 to 130,000 rows/s the evictions then took 14 to 21 s, in six of six runs. The p99 passed 7 s, and in most runs operations failed.
A log line per step showed why, on a server with half its CPU: the first flush took 3.7 s, the copies of the entries overflowed, the second took 6.2 s, and the third ran offline for 1.2 s.

| option | verdict |
| --- | --- |
| Run urgent flushes at normal priority | Built. They had competed with compactions and the JIT compiler for what the event loops left |
| Hand over each region whose copy is complete, and halve a batch with many unflushed bytes | Built. One hot region had sent its whole batch to the offline flush. With both changes, four runs logged no offline flush, and most flushes took under 0.6 s. They were not measured apart |
| Stream the copy to the target while online | Not built. It needs a second kind of uncommitted state on the target |
| **Fence the server, and replay its log elsewhere** | Built, for evictions that take over a second. It needs nothing from the stalled process. Alone, it ended the backlog 7 and 12 s after the fault began, against 22 and 23 s |
| Fence at once, without trying to move | Not built. It would save a second, but a lightly loaded server moves its regions without the stall of a recovery |

A slow host was modelled by stopping 24 of 72 servers on one VM, with 4,800 regions at 2,000 rows/s. With 256 evictions at a time, regions were still moving after 29 s, and the p99 never fell below 300 ms.
Evictions may now be eight times as many. All 24 servers were fenced after 4 s, and the replays raised the p99 to 4.7 s, until 11 s. It then stayed at 50 to 600 ms, as before the fault in that run.
Two of the slow servers came back with the full weight, and got regions again. The weight now belongs to the address, however the earlier session ended.

Fencing can cascade, because a replay delays the new owner's heartbeats. Immunity for the new owner alone was too little: after a cold start of 120 servers, four healthy ones were fenced.
Now no server is fenced for 10 s after any takeover. Saturated links also had a healthy server fenced, so the event loop must be mostly busy as well. A wait that outlasts its timeout counts as busy.

## Saturation

A server that was stopped for 5 ms of every 10 had a p90 of 32 ms beside a median of 16, and heartbeats 8 ms late, while its clients waited 1.7 s. The backlog was in socket buffers and in the clients.
Its execution time was 42%, but its event loop was 99% busy. Latencies alone found it after 10 to 25 s, and once not in 35 s. With the busy time it took 4 to 11 s, the longer times in clusters that were overloaded already.

Three guesses were wrong:

- **That a saturated server is a slow one.** A survivor with 91% busy time beside 70% lost weight, although it only had more load. The execution time per row tells the two apart: it was 1.5 to 2.3 times the median with half the CPU.
- **That the weight may change while moves run.** It fell from 0.7 to 0.3 before the first eviction had ended. On a new server it ran ahead, and eleven regions arrived at once.
- **That 20 ms of heartbeat delay is a stall.** Bulk transfers between machines caused that much on idle shards, and whole machines were emptied. The weight now falls to 0 only above 30 ms.

At half of capacity, `half-cpu` then moved nothing in two runs: the slow loop stayed below 90% in most seconds. A low speed now counts from 50%. Four runs on VMs began to evict
after 3, 3, 7 and 11 s. The eviction itself raised the p99 to between 0.3 and 1.2 s for up to 5 s. It then returned to 20 to 240 ms. The baseline on those machines had the same range, so the target of 50 ms could not be checked.

## The return of a server

At equal load, the slow start helped while the survivors kept up, and harmed when they did not.

| VM, worst p99 of a second after the return | 0.1, no slow start | first slow start |
| --- | --- | --- |
| 3 servers, 150,000 rows/s | 167 ms; 3 seconds above 100 ms | 147 ms; 1 second |
| 2 servers, 180,000 rows/s, the survivor 85 to 95% busy | 721 ms, and none above 100 ms after 15 s | 306 ms; the first move came after 15 s, and the last second above 100 ms after 26 s |

The warm-up takes 7 s on idle cores, and 12 to 22 s on busy ones. In one run the survivor's p99 rose to 6 s during that wait and the ramp. The servers of a move also sat out three reports,
so the ramp came in steps of 3 to 14 regions.

The master now carries a region's rate along with its move or split, so a ramp needs no pause, and moves one or two regions a second. The survivors' busy time selects the fast ramp.
A step of 0.2 a second saturated the cold server, which was then demoted, so the fast step is 0.1.

**Skipping the wait for the warm-up failed again.** Commit `ffe4c82` does so while the survivors are over 90% busy. With one survivor at 190,000 rows/s, the first move came 5 s after the start instead of 16. But the p99 fell below 1 s after 39 s, against 33 s before, in one run each. All cores
were busy, so the new process took its CPU time from the survivor. In `server-restart` at 90%, busy survivors held a p99 below 100 ms, until two regions on the cold server raised it to 3 s and operations failed.
The rule was removed. A server that brings a machine of its own was not measured.

No ramp can help the first seconds if the survivors have a backlog. If two servers carry 75% of capacity, 20 s at 90% leave 3 s of work, and the spare 10% clear that in 30 s.

## Before and after

Commit `03b5103` against `ffe4c82`, by turns on a 32-core virtual machine. Both scenarios ran at once, each with 8 CPUs for the servers and 8 for the generator, and with data in memory. The options were
`--vehicles 40000 --warmup 11s --capacity-duration 3s --baseline 5s`, and the killed server was down for 8 s. No operation failed and no answer was wrong, except that the first old `server-restart` run was cut off before its report.

| three runs each | before | after |
| --- | --- | --- |
| `slow-server`: capacity, thousand rows/s | 212; 131; 160 | 249; 263; 249 |
| Seconds until the p99 stays within 50 ms | over 22; 11; 16 | 6; 6; 6 |
| Worst second, ms | 1,292; 1,409; 2,802 | 2,600; 2,022; 2,584 |
| `server-restart` at 70%: capacity | unknown; 165; 172 | 243; 248; 240 |
| Worst second after the return, ms | 109; 20; 17 | 63; **3,087**; 32 |

The new code had half as much load again, because its capacity this soon after a start is higher. The probable cause is that urgent flushes no longer wait behind the compiler.
In its second run, the kill left a backlog of 8.7 s, for an unknown reason, which lasted 4 s into the return. That run's ramp had one second of 114 ms.

| final rules, one run each on a VM | result |
| --- | --- |
| `server-restart` at 70% | **A miss:** 9 of 35 seconds above 100 ms, the worst 346 ms, nearly all during the ramp. The baseline had 9 of 15, the worst 354 ms |
| `server-restart` at 90% | No backlog and no failure, but **a miss:** the warm-up took 27 s, and the p99 then reached 298 ms |
| `slow-server` | A p99 of 38 ms after 7 s, and one later second of 66 ms |
| 24 of 72 servers slow | All fenced after 5 s, and 57 ms after 7 s. Evening out the new owners then took 490 moves, with seconds of up to 279 ms until 15 s |

## Planning

At 50,000 regions, on 3 or 600 servers, a plan took 1 to 70 ms, and evictions to nearly full targets up to 102 ms, with the optimizing compiler. Planning now runs on a background thread, from a snapshot whose cost
depends only on the servers and the recent moves. The event loop checks each move again before it starts it.

## Hand-over

A stopping server moved 32 regions at a time, and each group cost two prefetches, a flush and a commit in series. Now 512 moves are in progress, in batches of 256. For 1,200
regions, the simulation needs 18 hand-over requests instead of 152. A batch still copies at most 4 MiB of entries, which each attempt divides among the regions that remain.

| SIGTERM with 1,220 regions, 40,000 rows/s and 5 splits a second, on shared CPUs, one run each | until exit | write p99 of the worst second | of the 27 s run |
| --- | --- | --- | --- |
| 32 at a time | 6.4 s | 335 ms | 30 ms |
| Batches of 256, and the request warm-up | 2.4 s | 373 ms | 127 ms |

So more regions share each stall. Batches are still per table, so a server with one region in each of many tables gains nothing.

| SIGTERM with 1,260 regions, 30,000 rows/s and 5 splits a second, on VMs | until exit, s | p99 of the second of the exit, ms |
| --- | --- | --- |
| Flushes at low priority, one run | 18.5 | 411 |
| At normal priority, five runs | 4.4 to 7.5 | 338 to 600 |
| Also closing the connections before the exit, and prefetching the next batch early, three runs | 5.0 to 7.5 | 115 to 176 |

The JVM took 450 ms to exit, and clients with stale locations waited for its open sockets meanwhile. The early prefetch gained nothing, and was dropped.

`tableId=N does not exist` came from a target that had answered its first heartbeat, and would get the cluster map with its second. With that gap stretched to 300 ms, 40 regions
needed 136 attempts. A server is now a target only once it has a map, and they need 40.
