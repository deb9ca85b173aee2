# 600 servers on 25 machines

The first full-size run had a write p99 of 216 to 348 ms. Three machines, each with one twentieth of the rows, reproduce a machine's share
of it at a sixth of the cost. Each figure is one run of 25 to 60 s, and steal time varied between runs by more than some of the differences.

## Where the time goes

With 30 servers on a machine, their event loops took 3.4 of its 8 cores for 4,000 rows/s, or 850 µs a row. The file server took 0.85 and the tunnels 0.8.
A server's profile was flat: 18% requests, 12% responses, 17% timers. The likely cause is that each of about 600 wake-ups a second finds the processor's caches cold.

| servers per machine | change | write p99, ms | stolen cores |
| --- | --- | --- | --- |
| 30 | None | 91 | not sampled |
| 30 | Huge pages, and half as many vehicles | 77 | 0.5 |
| 30 | Huge pages, and `log.group-commit-interval=12ms` | 78 | 0.3 |
| 30 | Those two, and the optimizing compiler, which still used 3.6 cores after a minute | 62 | 0.2 |
| 30 | Each server confined to two CPUs, and nothing else | 54 | 0.1 |
| 20 | Confined, with huge pages, call timeouts checked every 25 ms instead of 10, and flushes in the run | 44 | 0.1 |
| 20 | The same, with the optimizing compiler | 61 | 0.3 |
| 15 | Not confined | 37 | 1.0 |

The longer group commit interval applies only while requests overlap, and saved about a tenth of the disk writes. The timeout check had been 7% of a server's loop.

The real run had 161 ms, because three of 25 machines lost one or two cores to other tenants and every batch reaches every machine. Three machines cannot show that.
Not tried: a balancer that weighs a server's latency, and one journal per file server in place of an fsync per log.

## A local first replica

On three machines every file has a local replica, and on 24 almost none had. The first replica is now on the writer's host. Scale-out to 24 machines rose from 1.44 to 1.73
million rows/s, but three machines rose from 233,000 to 337,000, so the ratio fell from 77% to 64%. Other changes landed in between, and this one was not measured alone.

## The emptiest servers share a machine

A machine resumed after a pause, with 24 empty servers. Seven seconds later another was killed. Each dead server's regions went to the four emptiest servers, so one machine got
all 96 replays of up to 20 MB. They took from 1.5 to over 30 s, and several of its servers were declared dead for stalled logs. The master now prefers the hosts with the fewest
recent replays per server. That run was not repeated.

Every new owner reads the whole log, so the fan-out now also ends at four replays per host. One of four machines with 24 servers each was paused, with logs of 10 MB:

| replays | all regions online after | other conditions |
| --- | --- | --- |
| 72, three per log | 8.5 s; half after 3.9 s | No ahead-of-time cache. One machine lost 2 to 3.5 cores to other tenants, and file servers refused flushes as overloaded |
| 24, one per log | 3.4 s; half after 2.6 s | With the cache, and at most 1 stolen core |

The conditions differ too much to credit the fan-out with all of that.

## Delaying the third replica

A write needs two replicas, so the third can take several appends at once. The mode changed every 15 s under one load, at 24 servers a machine and 133 rows/s each.
The p99 is the median of a window's per-second values, averaged over the windows.

| design | windows | write p99, ms | read p99 | busy cores | disk writes a second |
| --- | --- | --- | --- | --- | --- |
| Four machines: all three at once | 4 | 60 | 34 | 5.1 | 16,900 |
| The third every 100 ms, or after 8 ms without a quorum; a slow replica becomes the third | 2 | 64 | 37 | 5.1 | 13,000 |
| The same with 16 ms | 2 | 47 | 26 | 4.8 | 12,800 |
| Three machines: all three at once | 8 | 72 | 44 | 4.8 | 16,000 |
| The third at most 16 ms late | 4 | 75 | 40 | 4.7 | 13,000 |
| The third at most 32 ms late | 4 | 66 | 35 | 4.6 | 12,400 |

The first row leaves out its first window, in which the JVMs were new. In another run of the first three rows, one machine lost 3 cores, and all modes had 124 to 213 ms.
Windows of one mode ranged from 46 to 88 ms, so only the saving of a fifth of the disk writes is certain. The price is that a slow replica among the first two delays writes. The simpler design is
commit `caae46d`, which the next one reverts. The first, which looked better in its two windows, was a prototype.

## The CPU time of a start

With 100 region servers on 16 cores, a restart of all JVMs took 45 to 53 s. One default server needs 8.8 CPU seconds, and 109 times that is 60 s of 16 cores.
These are the CPU seconds of a server without regions, 5 s after the server was ready:

| JVM | warm-up | CPU seconds |
| --- | --- | --- |
| Default | off | 3.6 |
| Lean | on; off | 4.2; 2.4 |
| Default, with a class data archive | on; off | 7.4; 2.1 |
| Lean, with a class data archive | on; off | 2.9; 1.6 |
| Lean, with an ahead-of-time cache | on; off | 2.4; 1.6 |
| Default, with a cache that a lean server recorded | on | 2.6 |

The last row is a trap. Without the replay of the cache's profiles it took 3.7 s, so those profiles probably keep methods from the optimizing compiler.
Waiting for idle cores before the warm-up was not built: a restarted server on a busy machine needs its warm-up at once.

The local cluster now makes its servers lean above two per CPU. The prediction was a restart of 16 s at the density above. **That was wrong:** the harness took 42 s with 50 servers on 8 cores, and 59 s with 100.
Those were other machines, on which the old options were not run. The two figures suggest 0.3 s per server and 26 s that do not depend on their number. That part has not been profiled, but the machine was over 75% busy in the middle of both runs. On separate machines,
the file servers started last, behind the region servers that waited for them, so the order of the launches is the next thing to try.

## Version 0.2 at full size

[The results](../../docs/scaling.md) are of commit `c161bf2`. Six machines had predicted a write p99 of 38 ms and a cold start of 17 s. **Both were too low**: they had shown neither the master's load nor the logs of a long run.
The runs of [0.1](../measurements/scaling-0.1.md) had logs of at most 20 MB, so their cold start of 38 s is not comparable.

- A generator first scans its partition to check that it is empty, one region after another. With 8,000 regions that took 45 s.
- The second table was created too early, in the last 30 s of the measurement.
- The first stampede needed over four minutes for its 4,700 splits and moves under load, so its release came after the faults. Its table was dropped before its audit ended, which lost its report. The published one has fewer regions.
- `deploy/start-host` does not make 12 servers on 8 cores lean. For half the density, a copy with a lower threshold did.

The next things to try are to build and encode region lists off the master's event loop, and to limit a machine's concurrent replays or the sum of its logs.
