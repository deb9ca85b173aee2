# Fewer commits and wake-ups under heavy writes

## Problem

A profile of all processes at 280,000 rows/s, with 50,000 vehicles and the servers on 8 cores, 35 to 55 s into the load. The kernel counted 18.9 µs a row, and the samples 16.7.

| part | µs a row | budget for half |
| --- | --- | --- |
| Region servers' loops: sleeping, waking and socket calls | 2.4 | 1.2 |
| Their writes, of which cache misses in the memtable are 0.5 | 1.7 | 1.5 |
| Their scans | 1.1 | 0.8 |
| Their timers, heartbeats and responses | 0.7 | 0.5 |
| Log compression | 1.2 | 1.1 |
| Flushes and compactions | 2.5 | 1.8 |
| File servers, without their compilers | 2.8 | 1.5 |
| Coordinators and master | 2.0 | 0.5 |
| Compilers and collectors | 2.3 | 0.6 |

No function of the write path takes over 0.2 µs, so the excess is in messages, not in rows. A loop slept 4,400 times a second, and an append cost a file server five context switches.
Yet nearly every response waits for the next group commit, so reading its request at once gains nothing.

## Options

One run at that rate, on a machine whose other cores were busy, switched the mode every 2 s. Cells are medians of five or six periods, so differences under 10% are noise.
CPU time is in % of a core, without compilers, collectors, flushes and compactions.

| mode | region servers | their context switches a second | file servers | client | one second's write; read p99, ms |
| --- | --- | --- | --- | --- | --- |
| Commits at most 4 ms apart | 173 | 13,400 | 75 | 199 | 14; 11 |
| Barriers always wait for an append, as in all rows below | 180 | 11,700 | 76 | 202 | 24; 19 |
| An idle loop sleeps for 0.4 ms and does not poll | 167 | 5,300 | 94 | 199 | 15; 12 |
| For 1 ms | 163 | 3,800 | 84 | 197 | 22; 17 |
| Commits 8 ms apart, or at 512 KiB | 175 | 11,700 | 69 | 198 | 22; 16 |
| That, and 0.4 ms | 148 | 5,200 | 70 | 188 | 21; 17 |
| **That, and 1 ms** | 134 | 3,500 | 61 | 185 | 22; 19 |

**Wrong guess:** that each would gain by itself. Alone, neither exceeded the noise. Together they saved 0.53 cores, or 1.9 µs a row, for 7 ms at p99.

## Decision

The last row is the *throughput mode*. It starts at 24 KiB a millisecond, or 55,000 fleet rows a second and shard, so lighter loads keep their latency.

An interval of 8 ms had been [tried and taken back](cpu-scheduling.md), because it halves the rate of writers that wait for their responses. No single observation tells those from an open loop:
requests that are spread over several servers keep arriving in both cases. So `GroupCommitPolicy` measures it. It runs 200 ms without the mode every 3 s, and leaves the mode when the rate in it is a tenth lower.
Each such failure doubles the time to the next trial, up to 13 s. A closed loop that the mode slows by under a tenth stays in it.

## Not built

- **Journal writes on a file server's loop** would save two of the five context switches, but a hung disk would then stop barriers and fences.
- **Logging a batch as the client compressed it.** Clients do not compress, and a request has about 17 rows, which take twice the time a row and [a tenth more bytes](codecs.md#codecs-on-one-thread). It would move more work to the client than it saves.
- **A smaller memtable node.** By the profile it could save 0.2 µs at most.

## With the failover and storage changes

`7cceb033` and `4e9a5a8a` ran alternately for 25 s after 45 s, with 100,000 vehicles and 8 clients. Two clusters shared the machine and its disk, one at each rate. No run had a violation.
The host withheld about 900 CPU seconds in each first run, and under 17 in the others.

| offered rows/s | commit | server µs a row | client µs a row | write p99, s |
| --- | --- | --- | --- | --- |
| 280,000 | `7cceb033` | 31.4; 23.8; 23.6 | 16.8; 13.3; 13.3 | Failures; 0.9; 2.1 |
| 280,000 | `4e9a5a8a` | 20.3; 21.3; 22.6 | 10.5; 12.6; 12.0 | Failures; 1.4; 4.5 |
| 480,000 | `7cceb033` | 28.3; 16.8; 19.1 | 15.0; 9.6; 10.3 | Failures |
| 480,000 | `4e9a5a8a` | 18.3; 16.4; 16.9 | 10.5; 10.3; 10.1 | Failures |

**Neither version held either rate, and a row costs 0.90 to 0.96 times as much, not half.** The new version's p99 was worse in both comparable pairs.
Running an overloaded cluster beside the other was a mistake: it may explain the latencies, so they need a series with one cluster. The final `GroupCommitPolicy` was not measured alone, nor with a real closed loop.

## The mode alone

Three region servers at 280,000 rows/s with 8 clients, in **one run** on a busy machine. All processes switched their mode every 2 s by the wall clock.
Cells are medians of six periods, in µs a row, without compilers and collectors. Flushes fell unevenly on the periods, and they also load the file servers.

| mode | loops | file servers | client | servers' context switches a second | one second's write; read p99, ms |
| --- | --- | --- | --- | --- | --- |
| No throughput mode | 7.71 | 3.60 | 11.97 | 25,800 | 25; 18 |
| That, and requests a sixth of the write latency apart | 7.62 | 3.73 | 12.20 | 27,100 | 28; 20 |
| Throughput mode | 6.46 | 3.34 | 10.86 | 17,900 | 33; 28 |
| That, and a sixth | 6.27 | 3.13 | 11.00 | 16,500 | 36; 29 |
| That, and a loop that sleeps for 2 ms | 6.32 | 3.24 | 11.04 | 16,400 | 35; 30 |
| Throughput mode, a third, and 2 ms | 5.77 | 2.83 | 10.02 | 14,800 | 35; 26 |

The mode saves 1.5 µs in the servers and 1.1 in the client, for 8 ms at p99, so it stays. The longer sleep gains nothing, and was dropped.

## Paced requests

A third of the latency was about 4 ms, and saved another 0.7 µs in the loops and 0.8 in the client. But latency is a poor signal: it is also high on a long link, where a closed loop would lose a quarter of its rate.
So the server names the interval in each write response, as half of its commit interval, and only in the throughput mode. The policy's comparison with its baseline thus covers the clients' pacing too.
A client obeys only while it has a write outstanding at that server. Its short reads leave with the writes, and its loop coalesces wake-ups as the server's does.

One run switched these on one server at 70,000 rows/s, with all processes on 3 saturated cores, where the loops batch by themselves. **Pacing showed no gain there**: 8.6 µs in the region server with and without it.
Coalescing took the client from 8.6 to 7.8 µs.

Paced reads share multi-scans, and one block miss repeated every scan of such a request. The finished pages are now kept. That was not measured alone.

## A closed loop

40 operations in flight on one region server, with all processes on 3 cores of a busy machine. **One run** switched every 10 s, and cells are medians of 21 seconds.

| throughput mode, with paced requests | rows/s |
| --- | --- |
| Never | 55,000 |
| Always | 43,000 |
| **As the policy selects** | 52,000 |

So the mode would cost this loop a fifth, and the policy avoids most of that. The rate lay around the mode's threshold, so the run does not show how much of that is due to the comparison with the baseline.
