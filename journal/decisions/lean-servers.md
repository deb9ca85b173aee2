# Pauses and CPU time of lean servers

## Problem

With 100 region servers on one machine, [some seconds had a write p99 of 200 ms](shared-journal.md), which 0.1.0 did not have. At 200 rows/s each,
the servers took over 500 µs of CPU time a row. The targets were a write p50 of 10 ms, a p99 of 20 ms, and 250 µs.

Unless stated, figures are from a quarter of that benchmark on virtual machines with 8 cores: 25 servers, 5,000 rows/s, batches of 12. Each is a single run, and a range covers several machines.

## The pauses

Batches reach all servers, so the write p99 is the longest pause of any. The JVMs' safepoint logs explained most slow seconds.

| cause | evidence | fix |
| --- | --- | --- |
| **The regression:** a full collection when class metadata passes 21 MiB | In 23 of 25 servers, for 50 to 150 ms, during the load's first moves. No server of 0.1.0 reached that size | `MetaspaceSize` |
| A full collection when 15% of the code cache is used | All 24 servers of a machine within 2 s, for 30 to 70 ms | `SweeperThreshold` |
| Young collections of 50 to 70 ms instead of 3 | They became rare without huge pages, so the likely cause is the first write to one | No huge pages, and promotion after one collection |

**Wrong guess:** TCP. There was no retransmission timeout, and Reno in place of BBR changed nothing.

## Compilers

The profile is flat. Three quarters of it is Java code that runs once per wake-up, and so probably on cold caches.

| code and JVM | event loops, µs a row | compiler, CPU seconds a server |
| --- | --- | --- |
| `8a40548` | 600 to 640 | |
| The same with the optimizing compiler, after 140 s | **390** | It kept the write p99 above 25 ms for two minutes, at first in seconds |
| The same from an ahead-of-time cache with recorded profiles, after 25 and 50 s | 350 and 470 | 4 to 7 in the first 40 s, with a p99 of 500 to 1,100 ms |
| `5972d03`, with the cache, and default inlining and thresholds | 690 to 750 | 1.0 |
| That with a tenth of the compile thresholds | 580 to 710 | 1.5 |
| **That with twice the inlining limits** | 500 to 630 | 2.5 |

The optimizing compiler wins in the end, but a machine that restarts would be overloaded while it takes its regions back. So lean servers stay without it. To use it, add
`-XX:TieredStopAtLevel=4 -XX:CICompilerCount=2 -XX:CompileThresholdScaling=1 -XX:AOTMode=off`. Why the fourth row is worse than the first was not found.
Doubling the inlining again, at a fiftieth of the thresholds, saturated the machine with compilation. A young generation of 4 MiB, and a cache without its profiles, changed nothing.

The cache shortened `cluster start` from 12–17 s to 7–11 s, of which the extra compilation takes about 1 s back. The first second of load had a p99 of about 400 ms instead of 900. Recording takes 20 s, once.

**JDK 25.0.3 does not reject the cache of another jar**, even with `-XX:AOTMode=on`. A profile after an upgrade showed a method that the new code no longer calls. The file's name now has the jar's checksum.

## Two CPUs for each server

The event loops waited for a core twice as long as they ran, although two cores were idle. Modes took turns within one run:

| mode | running, % of a core | waiting |
| --- | --- | --- |
| Any CPU | 318; 322 | 523; 497 |
| `SCHED_BATCH` | 307 | 492 |
| **Two CPUs** | 284; 281 | 272; 275 |
| One CPU and `SCHED_BATCH` | 262; 268 | 298; 346 |

On a machine with more steal time, only the waiting fell. One CPU would serialize a replay's threads.

## Wake-ups

These were not measured alone.

- Call timeouts were checked every 25 ms. The check now follows an eighth of the time to the earliest deadline, up to 250 ms.
- Periodic tasks fall on a common grid of 50 ms.
- Every move and requested split sent a heartbeat to every server. Above 32 servers, only the two owners get one.
- Streams, a protobuf parser for empty responses, and generated `hashCode` methods were about a tenth of a commit's profile.

With those, an idle server with 67 regions woke 53 times a second instead of 80, for 1.2% of a core. The flush, split and compaction checks still visited every region 35 times a second, which was 4% of a server's time at 133 rows/s.

`CheckTimer` now runs each of them after a metadata commit, after the log has grown by 1/256 of the check's limit, and while work is in progress. Otherwise **each still runs once a second**:
expiry and an altered schema cause no event, and a missed event must not prevent a flush. That leaves 3 of the 35 scans.

An idle server's event loop then woke 48 times a second, for 0.8 to 1.0% of a core, on other machines. The gain is small because the checks shared half of their wake-ups with other timers.
Among those that remain are the master's heartbeat and the readiness check, with 10 a second each, the pause probe with 5, and the log's barriers and probes of spare segments.

**The target of 250 µs is missed.** A commit is four wake-ups and eight socket calls. The kernel's share alone is 130 to 190 µs, and even optimized code took 350.
Only fewer commits a row would reach it: fewer and larger servers, or batches of neighbouring keys.

## Logs on the first file servers to start

On a dense machine the file server starts last, and a segment of the default size lasts nine minutes. Two of six file servers wrote 2 to 3 MB/s, and the others 17 to 24.
A log without a local replica now rolls once its host's file server responds. With two machines started 10 s late, they wrote 7 and 9 MB/s, and the others 11 to 20.

## All together

`8a40548` against `b124ccc2`, by turns on an idle machine with 32 cores, with the [100-server command](shared-journal.md#the-journals-own-gain). One run of the new code failed to start, on a port in use.

| | before | after |
| --- | --- | --- |
| Write p50, ms | 45; 127; 57 | 23; 17 |
| Write p99, ms | 529; 1,076; 312 | 94; 39 |
| Read p99, ms | 186; 484; 116 | 36; 16 |
| CPU time of all roles, µs a row | 1,112; 1,082; 1,099 | 1,050; 941 |
| First start, s | 14; 11; 12 | 37; 38, with the recording |

**Both latency targets are missed.** The servers use 20 of the 32 cores.

Six machines with 24 servers each ran a quarter of the full-size load: 19,200 rows/s, 9,600 regions and 2,000 splits an hour, with the default log size. A machine lost up to 1.4 cores to steal time.

| code; one run each | seconds | write p50; p99, ms | read p99 | stall p99 |
| --- | --- | --- | --- | --- |
| About `5972d03` | 70 | 30; 61 | 32 | 113 |
| `b124ccc2`, with three clients instead of two | 120 | 22; 43 | 27 | 89 |
| That with the roll to a local replica | 120 | 21; 38 | 25 | 84 |
