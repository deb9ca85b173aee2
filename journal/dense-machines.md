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
recent replays per server. The run was not repeated.
