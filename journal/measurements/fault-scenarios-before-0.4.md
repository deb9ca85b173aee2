# Fault scenarios of 0.3.0, and of 0.4.0 during its development

These are the results of the [overload and fault scenarios](../../docs/reference/benchmarks.md#overload-and-fault-scenarios), with default settings.
The load is 168,000 rows/s, which is 60% of the [rate that 8 cores roughly sustain](../../docs/performance.md). No run had a wrong result, and **most targets are missed**.

**Run a cluster at a rate that it can sustain without one machine, and restart it at a time of low load.** A new JVM compiles for about half a minute, and is slow meanwhile.

A stall is the longest time from when an operation was due until it ended, so it includes the backlog.

The figures of 0.4.0 are from several commits and short runs. Each link has the method.

| scenario | target | each run |
| --- | --- | --- |
| [A killed region server](../decisions/failover-stall.md#results) | Stall of 300 ms | 199; 349; 228 ms, and 288 to 423 ms in six earlier runs |
| [Its return](../decisions/log-followers.md#a-later-series) | No second with a p99 above 100 ms | 77; 55; 59 ms |
| [A slow server](../decisions/log-followers.md#a-later-series) | p99 within 50 ms after 5 s | 2; 2; 2 s |
| [A power loss](../decisions/failover-stall.md#results) | 500 ms | 271; 283; 288 ms, with an optimization that was then reverted |
| [A partition](../decisions/failover-stall.md#results) | 500 ms | 376; 355; 279 ms |
| [A paused machine with the leaders](../decisions/failover-stall.md#results) | 1 s | 651; 708; 592 ms |
| [A power loss with the leaders](../decisions/failover-stall.md#results) | 1 s | 860; 748; 659 ms |
| [A rolling restart](../decisions/restarts-under-load.md#results) | No second with a p99 above 100 ms | 889 ms before a fix of the warm-up, and 1.4 s after it on a busy host. No operation failed |
| [A restart of all processes](../decisions/restarts-under-load.md#results) | Serving in 6 s | 5.8; 7.7 s on a busy host |
| Its backlog | p99 within 50 ms after 25 s | 56 s; over 60 s, with 169 failed operations |
| [1.5 and 3 times the capacity](../decisions/backlog.md) | Goodput of 90% | 91 and 101%; 88% |

## Release 0.3.0

| scenario | target | three runs |
| --- | --- | --- |
| `server-restart`: the kill | Stall of 300 ms | 1.0; 1.2; 1.2 s |
| The server's return | No second with a p99 above 100 ms | 105; 173; 193 ms |
| `machine-pause` | Stall of 500 ms | 5.5†; 2.8; 2.3 s |
| `power-loss` | The same | 3.4†; 3.5; 2.7 s |
| `partition` | The same | 2.2; 1.8‡; 2.4 s |
| `machine-pause+leaders` | Stall of 1 s | 5.6†; 4.3; 3.0 s |
| `power-loss+leaders` | The same | 2.8; 3.6; 4.1 s |
| `partition+leaders` | The same | 9.9†; 5.0†; 5.1 s |
| `rolling-restart` | No second with a p99 above 100 ms | 11.7; 10.8; 14.5 s |
| `cluster-restart` | Serving in 6 s | 17.5; 15.9; 15.7 s |
| Its backlog | p99 within 50 ms after 25 s | Not within 60 s, with stalls of 39; 40; 35 s |
| `slow-server` | p99 within 50 ms after 5 s | 18; 17; 5 s. Within 100 ms after 6; 6; 5 s |
| `overload@1.5` | Goodput of 90% | 88†; 92; 82% |
| Its end | p99 within 50 ms after 5 s | 15†; 5; 2 s |
| `overload@3` | Goodput of 90% | 91§; 93; 81% |
| Its end | p99 within 50 ms after 5 s | 10§; 2; 1 s |
| `cpu-contention` | In 30 minutes, no failover that costs over 500 ms, and no cascade | One run of 8 minutes had no failover, a p99 of 117 ms, and a stall of 555 ms |

Operations failed only in `overload` and `cluster-restart`.

- † The host withheld over 100 CPU seconds. In that overload, 3% of the operations were never sent.
- ‡ The log held only 14 MB. Before the other faults, it held 100 to 134 MB.
- § The load before and after the event was 50% of the capacity, and not 36%.

## Method

```sh
bench/run-scenarios --build "$(scripts/build-release 0.3.0)"
```

Five region servers, five file servers, two masters and three coordinators shared 8 cores of a virtual machine with 32 AMD EPYC cores and one disk.
Each run had a new cluster. The overloads ran alone, with 24 cores for the generator, and their capacity was 340,000 to 527,000 rows/s.
Most other runs had 8 cores for the generator, and shared the disk with a second run on the other 16. In no event was the generator more than 68% saturated.
[The journal](failover-measurement.md) has every run.

## Other scenarios

These figures are of commit `c161bf2` with three region servers. Its benchmark measured capacity during compilation, so they are not comparable with those above.

| scenario | target | three runs |
| --- | --- | --- |
| `half-cpu` | p99 within 50 ms after 5 s | 20; 14; over 22 s |
| `backfill` | p99 of 25 ms (and half of the heavy work's rate alone) | Not completed; 20 (69%); 21 (44%) |
| `large-puts` | The same | 30 (61%); 25 (76%); 24 (77%) |
| `regex-scans` | The same | 19 (59%); 159 (38%); 18 (65%) |
| `first-reads` | No second with a p99 above 100 ms | 68; 36; 34 ms |
