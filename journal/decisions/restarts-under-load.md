# Restarts under load

## Problem

After [warm starts](warm-starts.md), a restart of all processes at 168,000 rows/s on 8 cores served after 8.1 to 8.8 s. Two of three runs had failed operations and more failovers than servers,
and the backlog outlasted 35 s. Nothing had been traced. The runs below kept every log, and sampled each thread's time on a CPU and on a run queue twice a second.

## The failures

| symptom | cause | change |
| --- | --- | --- |
| 139,418 operations failed in a traced run | Nearly all exceeded the client's `maxPendingBytes`. The generator allows 23,520 operations in flight, and writes accumulate among them. On 4 cores it has two clients, which then hold 256 MiB each. No traced run with 4 clients had this refusal | None. That limit is documented, and the figures now use more clients |
| Operations fail only in the last seconds of a run | They were still unsent at its end. The short runs ended after 35 s, and the scenario's default is 60 s | None |
| Ten failovers for five servers and one master | The master holds registrations while it activates. A server that learned of the new term meanwhile failed its call and repeated it. Both calls got an incarnation, and the unused one was declared dead and fenced. | A registration has a request id, and its retries share one incarnation. No later run had a second one |
| A seventh failover, in one of ten later runs | A serving server was silent for 126 ms, 9 s after the master's activation, on a busy host. A safepoint can wait that long for a descheduled compiler; that was not verified here | A server with load from its start now counts as warming up while its compilers are busy, for at most 30 s. That adds a failure timeout to its silence. Two restarts with this had six |
| The rate falls below 100,000 rows/s for seconds | No server rejected a write for its memtables or log in the run with metrics. Only whole batches count, so the slowest loop sets the rate, and a loop ran for half of the time | See [the scheduler](#the-scheduler) |
| A fifth of the requests of one server were rejected with `queue_delay` | Clients size their windows for a latency of 1 s, and a standing queue rejected after 250 to 500 ms | The limit is a quarter of the request's timeout. Its gain was not measured alone |

## The time until the cluster serves

One run, in seconds after the kill. All 8 cores were busy throughout.

| step ends | s |
| --- | --- |
| The coordinators' JVMs run | 1.6 |
| They have checked their disks, and have a leader | 2.8 |
| The file servers run, and a master is active | 3.6 |
| The logs are fenced, and the regions assigned | 4.2 |
| The last replay, of 91 MB, has ended | 6.1 |

| waste | change | its own gain |
| --- | --- | --- |
| With `--build`, the servers are orphans, and `cluster stop` waited until init had reaped them. With the start of `cluster start`, that took 3 s in one run | A zombie without threads counts as exited | Up to 2 s, by the timeout that it replaces |
| Each failed lookup routed a client's whole backlog again, which took 3.3 cores while no server ran | At most four times a second | From 1,506,600 to under 50,000 routings a second for 5,000 rows, in simulation |
| Both masters ran their warm-up, 1.5 CPU seconds each, during the replays | A master that starts with its cluster waits 6 s | Not measured alone |
| The cache's training had replayed no log since followers exist, and no process had started from stored data. A new test found that | It begins with a restart of all processes, and its master activates both ways | Not measured alone |
| Each setting's key was found by its edit distance to all keys | A map | About 15 ms a process, by a profile |

## The backlog

The target of 25 s allows 200 CPU seconds. This is where they went in the first 35 s of one run, without a profiler:

| work | CPU seconds |
| --- | --- |
| Until the cluster serves | 41 |
| The optimizing compilers of the region servers and file servers afterwards. They had not finished | 76 |
| Everything else, for 5.9 million rows | 152, or 26 µs a row |

The 4.2 million rows of 25 s would take 110 CPU seconds at that cost, which leaves 49 for the compilers. Without their output, a row costs more.
A region server compiles about 1,850 methods, with few deoptimizations, so the cache's profiles are good. Register allocation is 37% of that time, and four methods are a quarter of it.
A tenth of the loops' time is page faults on the new heap.

Each of these is **one run** of `304635e7` on an otherwise idle machine, beside a cluster in a rolling restart. The first three had 65, 28 and 10 s of stolen time, and the others under 1 s.
The compilers' time includes the audit.

| change | serving after, s | optimizing compilers, CPU s | p99 of the operations due after 35 s |
| --- | --- | --- | --- |
| None | 8.6 | 97 | Unsent |
| No pinning of saturated loops | 7.0 | 96 | Unsent |
| No compactions | 8.4 | 93 | Unsent |
| `InlineFrequencyRatio=0.8 MinInlineFrequencyRatio=0.1`, without `OptoRegScheduling` and `LoopMultiversioning` | 6.7 | 72 | 0.9 s |
| The optimizing compilers in `SCHED_IDLE` | 7.8 | 61 | Unsent |
| Minimal inlining | 6.4 | **41** | 11 ms, and no backlog after 29 s |
| None | 6.4 | 90 | Unsent |

- **Wrong guess: the compilers can wait until the backlog is gone.** In `SCHED_IDLE` they got a third less, and the loops and flushes took that much more.
- Minimal inlining [costs 13% of the peak](warm-starts.md#inlining), so it stays an operator's option. The cost of the fourth row at the peak was not measured, so it is no default either.

## The scheduler

In the backlog each loop was always runnable, but ran for only 45% of the time, while threads at nice 12 took three to four cores.
Two spinning processes at nice 0 and six at nice 12, confined to three of 32 CPUs, show why: the two stayed on one CPU for all 3 s of the test.
Our reading is that Linux compares a CPU's load with the mean of all 32. With the six in `SCHED_IDLE`, each of the two had a CPU. Longer or shorter time slices changed little in another such test.

Five loops on eight CPUs are too many to [give each its own](cpu-scheduling.md). `304635e7` pinned such a loop to a shared CPU while it was runnable for 90% of the time.
**That gained nothing, and was reverted.** The loops and urgent flushes waited for 109 to 147 s with it, and for 134 s without. In a second pair they waited for about 4.4 and 4.5 s a second.
Threads that a loop wakes probably share its CPU. One run that also kept those off the loops' CPUs reached 380,000 rows/s within 5 s, but served only after 15 s, and its script may have misidentified threads.

## Rolling restarts

Three of ten restarts of a region server had a second with a p99 of 0.7 to 1.5 s, each 5 or 6 s after the stop. That is when a new process runs its warm-up.
By the code, it reported that warm-up only some hundred milliseconds after it had joined. One report in that interval raises its weight, and the balancer then moves a region to it.
The warm-up is now reported from the start of the process. In one traced rolling restart afterwards, each of the five servers got its first region after its warm-up.

## A new table on 600 servers

A table of 40,000 regions was created 5 s after the last of 600 servers had registered. The balancer then made 30,000 moves in 4 minutes, where 0.3.0 had made about 2,000.
The first guess was the slow start. But the cluster had had no request, which a slow start needs, and only 41 servers had lost weight as slow.
The sources of the moves were some 140 servers, mostly the last to register, and the others had almost no region. So most were probably not healthy in the instant of the creation; the log does not say why.
A new table now avoids unhealthy processes only if they are at most three or a tenth, and otherwise logs their symptoms. `InitialPlacementTest` has suspect servers.

## Evictions without a fault

24 virtual machines at 800,000 rows/s had about 900 evictions, and the 600 servers about 4,000. The 24 had episodes of some 5 to 20 s with a p90 of 128 ms, against a median of 32, on a few machines whose hosts withheld CPU time.
Lowering a weight from 0.7 to 0.3 left that latency unchanged, since the loops were only a quarter busy.
Longer evidence for every server would miss the 5 s of the `slow-server` scenario. So it takes 20 slow seconds instead of 3 only once other hosts have had an episode in the last minute,
and a large cluster loses at most a tenth of its weight. A second host that is really slow therefore keeps its regions 17 s longer. **This ran only in simulation.**

## An upgrade between two builds

`scripts/test-rolling-upgrade` ran once, from `304635e7` to `9f7e0291`, back, and forward again, at 1,000 rows/s with all processes on three busy CPUs.
It killed a region server of each build in the mixed state, and the active master beside `upgrade finalize`. None of the operations failed, and the audit of 809,629 rows found no violation.
Both builds support level 3, so the refusal of an old release was not part of it. Whether the kill fell within the finalization is not recorded.

## Results

**The targets are missed, and no series of three runs exists.** No audit found a violation.

| scenario | commit and machine | result |
| --- | --- | --- |
| `cluster-restart` | `304635e7`, the two runs without a change above | Serving after 8.6 s (65 s stolen) and 6.4 s. A backlog remained after 35 s |
| The same for 60 s, with and without pinning | `782cadd2`, on 12 CPUs of a machine with a load average of 160 | Serving after 7.9 and 8.0 s. The p99 stayed within 50 ms after 51 and 55 s. No operation failed |
| The same, with every change here | `4dbd30d9`, on that machine at a load average of 60, with 6 and 43 s stolen | Serving after 5.8 and 7.7 s. The first had no backlog after 39 s, a last second above 50 ms at 56 s, and no failure. The second had a backlog after 60 s, a stall of 33 s, and 169 failed operations; their timeout is 30 s |
| `rolling-restart`, before the warm-up was reported early | `304635e7`, beside the runs above. The second had `AlwaysPreTouch` and `AOTCompileEagerly` | Worst seconds of 889 and 1,468 ms. Without the three stalls, 233 and 211 ms |
| The same afterwards | `9f7e0291`, on that busy machine. Its audit was cut off | Still four stalls of 0.6 to 1.4 s. In one of them the generator's CPU time fell too, and the others are unexplained. No operation failed |

The seconds above 100 ms follow the stop of a region server, when its drain and the new JVM's start share the cores with the load, and the restart of a master. `overload` was not measured again.

Untried: keeping other threads off saturated loops' CPUs only after the start, pacing a drain, and the cost of the cheaper inlining ratios at the peak.

## Safepoints cause false failovers

These runs had five region servers and five file servers on 6 CPUs, and the generator on 2, at 84,000 rows/s. The machine's other CPUs were saturated, so they show causes and are no measurement of the targets.

One rolling restart of the changes of `c22314a8` had no failed operation, and a worst second with a p99 of 977 ms. 81 of its 230 seconds were above 100 ms, with the CPUs over 90% busy in most of them.
The worst second was **a false failover**: a region server was silent for 142 ms, 47 s after its start, when its longer timeout had ended. Another stall of 1 s coincided with the followers' insertion after a false suspicion. A third, of 1.6 s, is unexplained.
Three of eight later starts under load also had a false failover. The two that were traced stalled for 1.6 and 2.1 s.

The JVM's log of safepoints shows silences of that length. A region server took up to 442 ms to reach a safepoint, which also stops the thread that responds to probes.
Beside two spinning processes on one CPU, one at the nice value 12 waited 120 ms for each turn at the median, and up to 228. That was 48 ms at nice 8, and 24 at nice 5. A time slice of 0.1 ms changed nothing, with a tick of 4 ms.

| nice value of the background threads; of the optimizing compiler | of about 330 safepoints in 90 s, those reached after over 125 ms | the longest wait, ms | write p99, ms |
| --- | --- | --- | --- |
| 12; 12, the default | 4; 3; 7 | 198; 170; 442 | 655; 99; 309 |
| 7; 12 | 0; 0 | 77; 104 | 124; 903 |
| 7; 7 | 1 | 131 | 191 |

So the background threads probably cause most of the long waits. **The default was left unchanged** [until later](../bugs/starved-threads-delay-safepoints.md), because the latencies are too noisy to show the cost of nice 7, and [a lower priority has helped](background-pacing.md) at high rates.
The next step is an alternating series at the sustained rate on an idle machine, with `-XX:JavaPriority1_To_OSPriority=7`.

**A follower that ends its insertion at the owner's next shipment gained nothing, and was not kept.** It inserted slices of 2 MiB after a suspicion.
With a pause of 60 ms of one server every 4 s, the write p99 was 128 ms with it and 90 ms without, in one pair. An owner ships only about every 130 ms, and a warm follower has finished by then.

## The recovery from an overload

One run at `c22314a8` had the servers on 5 CPUs and the generator on 3, with twice the capacity of 167,000 rows/s. The p99 stayed within 50 ms only after 17 s, but the backlog was gone after 3 s.
The later seconds had 52 to 133 ms, while flushes and the compilers ran and the host withheld up to 0.4 cores. No region moved, no server rejected a write for its memory or log, and no compaction ran.
The generator was saturated during the overload. **No cause was found that a change could remove,** and the restart of all processes was not examined again.
