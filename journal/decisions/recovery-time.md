# Recovery under a second

**Problem.** At 80,000 rows/s, a killed region server's ranges stalled for a median of 1.2 s and up to 2.2 s. The target is
1 s, and 2 s for a paused server or master. The assumption was that decoding and inserting up to 180 MB of log took the time.

All runs are `fault-test recovery --rate 80000` on virtual 8-core AMD EPYC machines, which also ran the load generator and
were 70% to 90% busy. Each trial restarts its victim, so one of the two survivors is a JVM that is about 4 s old. One version's
median differed between machines by up to 50%.

## The timeline

Milliseconds after the kill, in one slow trial of version A below, with a log of 143 MB, on the new JVM and on the older one:

| step | new JVM | older JVM |
| --- | --- | --- |
| Declared dead | 53 | 53 |
| Log fenced, regions reassigned | 91 | 91 |
| First chunk read | 285 | 125 |
| Replay finished | 1,041 | 462 |
| Of that, time in the decoder | 208 | 178 |
| Last probe answered | 1,483 | |

So the decoder mostly waited. The event loop read at most 512 KiB per turn from a connection, and its turns were long, because
clients resent their whole backlog after each refusal to a JVM that still interpreted that code. A profile of all processes
gave 42% of the samples to compiler threads, and under 1% to the replay.

## A killed server

Versions that share a number of trials ran in rotating order on the same machines. Other work landed between the groups.

| version | trials | median, ms | longest, ms | above 1 s |
| --- | --- | --- | --- | --- |
| Before | 40 | 1,212 | 2,012 | 23 |
| A: the replay has its own threads, overlaps the claim, and decodes without a turn of the loop | 40 | 1,295 | 2,249 | 27 |
| A, and `ReplayWarmup` | 40 | 1,072 | 2,062 | 22 |
| A, `ReplayWarmup`, and a flush at a quarter of `region.flush-size` | 40 | 917 | 1,605 | 13 |
| B: A, held refusals, and a lane that reads 8 MiB per turn | 30 | 639 | 1,407 | 3 |
| B, and `ReplayWarmup` | 30 | 567 | 947 | 0 |
| C: the same, with reused batch buffers, on a later commit | 16 | 703 | 895 | 0 |
| C, and `FailoverWarmup` | 16 | 663 | 999 | 0 |

A gained nothing by itself, which is what led to the timeline. The two changes of B were not measured apart.

**Held refusals.** Executing the held requests at the open would save one resend, but keeps their rows in memory and runs them in
one burst. A held response costs a few bytes. Only a response with no other result is held, so the client sends retries in
requests of their own. A call whose timeout ends during a hold has an unknown outcome instead of a refusal.

**Not kept.** The smaller flush gained 150 ms, and costs every server more compaction; `region.flush-size` gives the same effect.
A replay that indexes rows in place was not built, since insertion was never the limit.

## A JVM's first failover

The first failover of a master, paused in a split, in three runs each:

| version | stall, ms |
| --- | --- |
| Nothing prepared | 2,057; 2,021; 2,128 |
| Classes loaded and verified after the start | 2,145; 1,743; 2,109 |
| `FailoverWarmup`, which runs a failover in the simulation | 1,608; 1,542; 1,522 |

Later failovers take about 1,200 ms. Loading classes does not link lambdas or build protobuf schemas, which is the likely reason
why only running the code helped. The warm-up takes 1.5 to 2 s on a background thread, and up to 4 s while a whole cluster starts.

**Moves.** With the replay shortened, most trials above 1 s had stalled before their fault: the balancer gave the restarted
server 13 regions at once. A new process now gets two regions first. That took the trials above 1 s from 15 of 100 to 8 of 100, and
the longest from 1,556 to 1,175 ms. It raised the median on three machines by 80 to 250 ms, because the new JVM is colder at the next
kill. Those runs were also the first on their machines.

**First use of memory.** The first three trials of a paused server took 1,569 to 2,315 ms in two runs, and 1,406 to 1,587 ms in two
with `-XX:+AlwaysPreTouch`. On these virtual machines the first touch of a page is slow. It is not a default, because an idle local
cluster would then occupy its whole heaps.

## False detections

With the changes above, ten trials of `cpu-saturation` had three false detections within 5 s: one server was replaced, and the
replays silenced the others. Two rules followed. A server that was just given a log is excused for two timeouts, and a server
that has just survived a silence gets three times that silence. In 40 trials on two machines, in both orders, the version from
before all changes then had 3 false detections, and the new one 2.

## Open

- A kill still exceeds 1 s when a log of over 130 MB meets a new JVM on a saturated machine.
- Two runs of one later commit, at the same time, had medians of 604 and 1,480 ms. The slow machine had 3% steal time, and 12% in its next
  run, and its replays took up to 1.8 s. That commit also gives compiler threads the nice value 12 instead of 5. The two were not separated.
- A kill is noticed at the next heartbeat, after 40 to 150 ms. A notice of the closed connection would save about 50.
- Serving the backlog takes 100 to 300 ms after the open, and a probe waits in it.

## A later warm-up did not shorten a crowded restart

With 100 region servers on 16 cores, the restart of all JVMs took 45 s. The guess was that 100 warm-ups took the CPU from the
recovery. Delaying each by twice its JVM's start time gave 53 s with the same seed, on a machine that was busier. The delay was not kept.

## All scenarios of version 0.1

These figures are of `fault-test recovery` on version 0.1. They were measured with `--rate 80000 --trials 20`, each run on an 8-core virtual AMD EPYC that also ran the load generator and was 56% to 89% busy.
A killed process is restarted, so the next trial meets a JVM that is 4 s old. The CPU saturation adds four spinning processes per core for 10 s.

| scenario | trials | median stall, ms | longest stall, ms | target |
| --- | --- | --- | --- | --- |
| `region-server-killed` | 140 | 768 | 2,513 | 1 s: **missed** in 26 trials |
| `region-server-killed-in-split` | 40 | 590 | 995 | 1 s: met |
| `region-server-paused` | 40 | 1,347 | 2,399 | 2 s: **missed** in 2 trials |
| `region-server-cut-off` | 40 | 1,288 | 1,972 | 2 s: met |
| `master-killed-in-split` | 20 | 569 | 860 | 2 s: met |
| `master-paused-in-split` | 40 | 1,424 | 1,986 | 2 s: met |
| `file-server-killed` | 20 | 28 | 84 | 100 ms: met |
| `file-server-paused` | 20 | 16 | 82 | 100 ms: met |
| `coordinator-killed` | 20 | 18 | 135 | 100 ms: **missed** in the first trial |
| `coordinator-paused` | 20 | 16 | 46 | 100 ms: met |
| `coordinator-cut-off` | 20 | 30 | 240 | none |
| `cpu-saturation` | 40 | 1,345 | 7,048 | No cascade: 2 false detections in all |

Six of the seven runs of `region-server-killed` had medians of 604 to 801 ms and no stall above 1,175 ms. The seventh, on a machine that lost
3% to 12% of its CPU time to its host, had a median of 1,480 ms and 18 of the misses.

Every scenario held 80,000 rows/s, except the CPU saturation, which held 64,000 to 71,000. The stalls that exceed their target after a pause
or a coordinator's fault all fell in a cluster's first 30 s, while every JVM compiles and touches its heap for the first time.

These runs precede the [followers](log-followers.md), so each included a full replay.
