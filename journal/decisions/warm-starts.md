# Warm starts

## Problem

At 168,000 rows/s on 8 cores, a rolling restart of 7cceb033 had seconds with a p99 of 10 to 14 s, and a restart of all processes never caught up ([the baseline](../measurements/failover-measurement.md)).
In a new cluster of 15 JVMs the compilers took 3 to 4 of the 8 cores for 40 s. A drain also gave all regions to the emptiest server, which was the newest JVM.

## Inlining

Whole runs differ too much on a shared host, so each variant was one region server and one file server **of the same cluster**, under `bench fleet --rate 168000`.
The table has the region server's CPU seconds: of the compilers in 100 s, and of its own threads in user mode in the last 25 s. One run per figure.
Compactions fall unevenly, and the rows were counted only in the second run.

| options | run | compilers | own threads | µs a row |
| --- | --- | --- | --- | --- |
| The JVM's defaults | 1; 2 | 30.4; 27.6 | 11.0; 10.4 | 12.6 |
| Minimal: `FreqInlineSize=50 InlineSmallCode=500 MaxInlineLevel=6` | 1 | 12.0 | 14.3 | |
| `FreqInlineSize=120 InlineSmallCode=1000 MaxInlineLevel=9` | 1 | 16.2 | 12.6 | |
| That with fewer loop optimizations | 1 | 16.1 | 12.7 | |
| `InlineSmallCode=500` | 1; 2 | 16.8; 15.6 | 11.7; 11.1 | 13.5 |
| `InlineSmallCode=1000`, on the server with the most reads and compaction | 2 | 21.1 | 14.3 | 14.3 |
| The cache | 2 | 19.8 | 10.2 | 13.1 |
| **The cache and `InlineSmallCode=1000`** | 2 | 15.7 | 11.9 | 13.0 |

With minimal inlining for all processes, a closed loop reached 477,000 rows/s, against 549,000 in the next run without it. That is too much for a gain that lasts half a minute.

## The cache

The real processes of a temporary cluster record one file per role. The earlier training ran one region server inside the trainer's JVM, for lean servers only.
The workload has requests, splits, moves, compactions, a backlog, and the loss and return of servers. It has no TLS, and no request for the gateway, whose cache covers only its start.

- The cache belongs to the installation, since temporary clusters would otherwise each record one. A tarball cannot contain it, because it is specific to the JDK's build.
- Recording takes 28 s and 165 CPU seconds, so an automatic rebuild omits it. Recording in the background was rejected without a trial: it would compete with the servers that have just started.
- A cluster of 15 processes on 8 cores starts in 2.9 to 3.3 s with it, and in 6.3 s without.

**Wrong guess: the JVM compiles the recorded methods at its start, so the simulated warm-up is obsolete.** It optimizes a method only once all classes that the training had initialized are initialized.
A new server's compilers idled for 4 s, and then took two cores when its first regions arrived.

| an idle region server with the cache | optimized methods |
| --- | --- |
| No warm-up | 246 to 265, in under a second |
| The failover warm-up | 637 |
| **That and one round of requests** | 1,262, of which 44 were discarded |
| For comparison, a restarted server under real load | 1,225 |

The warm-up now runs one round instead of six beside a cache, and waits up to 6 s for the compilers.

## A restart of all processes

`cluster-restart` at 168,000 rows/s on `25387691`, after 10 s of load, two runs at a time on an otherwise idle machine. Each row is **one run** with one change, and ends 34 s after the kill.
These servers had no warm-up unless they had no cache. Five of the runs also had a false failover, so small differences mean nothing.

| change | serving after, s | longest stall, s | backlog gone after, s |
| --- | --- | --- | --- |
| None: the cache, `InlineSmallCode=1000`, only the optimizing compiler at nice 12 | 6.5 | 24.5 | over 34 |
| No cache | 11.6 | 29.5 | over 34, with nine times the unsent operations |
| The cache without its profiles | 6.3 | 28.9 | over 34, with 6.5 times |
| Both compilers at nice 12, as before | 7.0 | 21.5 | 32 |
| Both at nice 0 | 7.6 | 20.8 | about 34 |
| Background threads at nice 2 | 7.1 | 25.7 | over 34 |
| `AlwaysPreTouch` | 7.0 | 18.6 | about 34 |
| `InlineSmallCode=500` | 6.9 | 30.0 | over 34 |
| Minimal inlining | 6.1 | 16.9 | **23** |
| No optimizing compiler | **4.9** | 14.8 | 26 |

- Only the options that cost the peak meet a target. An operator who restarts whole clusters under load can put minimal inlining in `REGIONSTORE_JAVA_OPTIONS`.
- The first-tier compiler now has the normal priority, on the theory that saturated event loops otherwise stay in the interpreter. **These runs show no gain from that.**
- Pre-touching cost no start time, and showed no gain beyond the noise. It stays off, because every idle local cluster would occupy its whole heaps. Its effect on the peak was not measured.

## Drains and readiness

`Placement` divides a server's region count by its weight, so a drain follows the slow start. Takeovers already avoided new processes.
That alone would load the three oldest of five servers with everything, so a new server is also not ready, and blocks `node check-stop`, until its weight is nearly full.
Waiting 25 s for each of 600 servers would take four hours. The wait therefore applies only while new servers together lack 3% of the cluster's weight.

`rolling-restart` ran once per version on a busy host, without a failed request. Its worst second had a p99 of 424 ms without the warm-up beside the cache.
With it, and half as many vehicles, that was 198 ms, and 9 of about 190 seconds exceeded 100 ms. **The target is missed.** The host withheld 125 and 75 CPU seconds.

## The restart against 7cceb033

Three alternating pairs with `--build` and `--vehicles 50000 --warmup 10s --baseline 1s --duration 20s --recovery 15s`, with the generator on 4 cores, beside another cluster. No audit found a violation.

| | 7cceb033 | `ee9b452f` | target |
| --- | --- | --- | --- |
| Serving after, s | 18.6; 14.8; 15.4 | 8.1; 8.4; 8.8 | 6 |
| Longest stall, s | 37; 25; 26 | 17; 16; 19 | |
| Failed or unsent operations | 249,143; 69,202; 106,785 | 41,825; 0; 45,004 | |
| p99 within 50 ms | Not in 35 s | Not in 35 s | 25 s |

**Both targets are missed.** Two of the new runs had more failovers than the restart explains, and in all three the rate fell below 100,000 rows/s about 29 s after the kill. Neither that nor the failures were traced.
One earlier run, alone and without `--build`, served in its sixth second, had no backlog after 24 s, and then had a second wave of compilation on four cores.
A server with load from its start skips the simulated warm-up since then, on the guess that it caused that wave. The series does not confirm the guess, and the skip was not measured alone.
