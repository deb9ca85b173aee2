# The rest of a failover's stall

**Problem.** With [followers](log-followers.md), a kill at 168,000 rows/s still stalled for 341 to 643 ms, against a target of 300. An earlier series had given 292 to 349 ms, and the difference was unexplained.
On [five machines](../measurements/failover-on-five-machines.md), the loss of the active master's machine took up to 2.2 s.

## Method

A private build recorded every call, request phase and insertion, beside `perf record --switch-events` and the JVM's log of compilations. The servers had 8 CPUs and the generator 7, on a machine whose other CPUs were busy.
Equal traced runs differed by 200 ms, so they show causes, and only the series at the end shows gains.

## The timeline of a kill

| step | before, ms | floor, ms | cause of the excess |
| --- | --- | --- | --- |
| The sockets close | 60 to 130; about 300 on the five machines | 1 | The kernel frees, and here zeroes, the memory before it closes any file |
| Fence | 50 to 85 | 15: five round trips, two with a sync | It shared the cores with the followers' insertion, which took 240 ms of CPU time |
| Commit, tail and claim | 50 to 110 | 15 | The same insertion, and 400 reads of file indexes on code that had never run |
| Backlog | 190 to 230 | 20: the rows of 250 ms | The loops ran only 55% of the time, and retries waited up to 150 ms behind newer requests |

So the stall is the extra CPU time of a takeover, divided by the spare cores. The steps themselves are short.

**No regression was found.** Erasure coding does not run in this scenario, and columnar decoding was not prominent in the profile of a takeover. The spread within one commit is as large as the difference between the two series.

**Why one follower opened 50 ms late.** Its event loop woke on the CPU of another server's insertion, and waited there for 17 ms at a time while other CPUs idled.
The compilers and flushes have nice 12, but Linux does not treat their CPUs as idle. They held three of the eight, and the loops and file servers shared the rest.

## Changes

| change | own gain |
| --- | --- |
| Busy processes are probed every 25 ms | The verdict comes after 125 to 150 ms, not 150 to 250. One traced pause stalled for 293 ms, against 436 to 498 in the earlier series |
| Followers prepare after 25 ms of silence, unless the process has recently survived as much | The insertion starts 20 to 50 ms after a kill, not 60 to 130 |
| A standby prepares followers, and has them prefetch | The insertion starts at 70 ms, not 325. The prefetch was not measured alone |
| A follower keeps its regions before its first heartbeat of a new term | By reading the code, this caused the full replay of 635 to 862 ms on five machines. That master's log was lost |
| Requests for a region that opened within 200 ms run first, and the client does not pace retries | Not measured alone |
| A server that skips its warm-up initializes its classes | 57 first-tier compilations in a takeover, against 88 to 119. No gain in time was shown |
| A replay prefers file servers that responded within 100 ms, not 500 | None measured. Detection had become shorter than the old bound |
| Followers insert early while their loop is a third idle | **None shown, and reverted.** Commit `bed521b3` left a takeover 4 MB a follower instead of 20 to 30, for about 1.1 µs a row |

## Results

Two clusters ran side by side on an otherwise idle virtual AMD EPYC machine with 32 cores, each with 8 for its servers and 8 for its generator. The logs held 108 to 133 MB.
No operation failed, no check found a violation, and at most 1.5 CPU seconds were stolen in a run. No series alternated with `7cceb033`, whose kills took 0.8 to 2.0 s [in the same set-up](log-followers.md).

```sh
bench/run-scenarios NAME -- --warmup 38s --baseline 5s --duration 3s --recovery 2s --vehicles 50000 --clients 8
```

| `24d9e3ea`, without early insertion | target, ms | longest stall, ms |
| --- | --- | --- |
| `server-restart` | 300 | **330; 353; 423; 328;** 298; 288 |
| `partition` | 500 | 376; 355; 279 |
| `power-loss+leaders` | 1,000 | 860; 748; 659 |

A later series alternated `c768a62c` with the early insertion of `bed521b3`. It had `--warmup 32s --baseline 4s --duration 2s --recovery 1s`, and logs of 94 to 118 MB.

| scenario | early insertion | longest stall, ms | server cores before the fault |
| --- | --- | --- | --- |
| `server-restart` | No | 199; **349**; 228 | 5.60; 5.51; 5.51 |
| `server-restart` | Yes | 168; **338; 407** | 5.57; 5.98; 5.57 |
| `machine-pause+leaders` | No | 651; 708; 592 | |
| `power-loss` | Yes | 271; 283; 288 | |

**Machine faults meet their targets, and a kill still misses its own in five runs of nine.** Wrong guess: that the insertion decides a kill's stall.
A kill varies more than a power loss, although it is detected sooner. In the traces, its failed connections deoptimized more of the servers' and clients' code. That is the next thing to test.
`machine-pause` and `partition+leaders` were not run in these series. [A later one](../measurements/failover-of-0.4.md) alternated with `7cceb033`.

## What failed or was not built

- **`SCHED_IDLE` for the compilers and background threads** gave 264 ms in one run, where others gave 458 to 486. It stays off: on saturated CPUs such a thread delays a safepoint for up to a second.
- **Slices of 0.3 ms for the loops** (`sched_setattr`) gained nothing: 355 ms against 353.
- **`PerMethodTrapLimit=0`**, against the dozen deoptimizations of a first failover, gave 585 ms. With `TypeProfileLevel=0`, the JVM appeared to ignore the cached profiles, and deoptimized three times as often.
- **A socket in a thread's private descriptor table** would close before the memory is freed. It would gain about 100 ms, for kills only, with native calls on a thread that must never load a class.
- **Lookups that the server holds.** Eight staggered lookups already find a change within a round trip. Their delay was the saturated loop.

## False verdicts

| run | rule | healthy servers fenced |
| --- | --- | --- |
| Four cold starts on 2 CPUs, overloaded with 20,000 rows/s | Continuous probes | 0 |
| `cpu-contention` for 17 minutes: 3 CPUs for all processes and the generator, 7,200 rows/s. Builds at nice 10 used those CPUs too | The same | 6, at least 80 s apart, one of them in the warm-up. No cascade, failed request or wrong read. The run was stopped before its audit |
| 600 small JVMs on 25 machines | The same | 29, mostly after 125 to 330 ms of silence |

In the second run, 22 of 1,049 seconds had a p99 above 500 ms, and the worst 3.4 s. They were not attributed to the verdicts or to the competing programs, so **that target is not shown to hold.**

**Wrong guess: survived delays teach the timeout in time.** They count for one process, or for half of all, and for 10 s. A pause that hits one process in 600, or one every three minutes, matches neither. Two rules followed:

- A process that is silent while another on its host responds has the whole second. Pauses of a JVM are independent, and the loss of a machine is not.
- A survived silence of 100 to 500 ms raises the timeout of every process to three times that, up to 500 ms, for ten minutes. On such hosts a lost machine misses its 500 ms, which is the better trade.

Both have run only in simulation. The restored test of 12 silent servers among 600 also found that each death shifted the heartbeats' turns, so that a process could miss several.

## Splits under faults

`fault-test --duration 9m --seed 8144` ran once at `18bdb5bd`, on 3 saturated CPUs. It found no wrong result, and **missed** the split stall: the p99 was 5.2 s, and the median 161 ms.
The three stalls above 10 s met a power loss of all processes, or lost writes on three of four file servers. Most of those between 1 and 4.5 s met two or three faults, or followed earlier pauses that had raised the timeouts.
