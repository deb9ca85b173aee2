# Whether files per region and the master's heap level off

The [soak of 0.4.0](soak-of-0.4.md) left three resources rising, and its tables lasted only 11 minutes. Here one table lasted 125 minutes, with 1/64 of the default flush size, so that it had many flushes on a small disk.

Commit `c3bc53c3` ran once, with two region servers of one shard each, three file servers, `region.flush-size=4MiB` and `master.failure-timeout=8s`, on 3 busy CPUs and without faults.

```sh
bin/regionstore bench fleet --rate 1500 --vehicles 6250 --clients 1 --probes 1 --splits-per-hour 0 --max-region-size 8MiB --duration 125m
```

No operation failed, and the audit of 11,778,093 rows found no violation. A heap is the total of a class histogram of the live objects.

| minute | 5 | 15 | 30 | 45 | 60 | 76 | 91 | 106 | 121 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Regions | 48 | 48 | 48 | 48 | 62 | 78 | 92 | 110 | 129 |
| Files per region | 11.6 | 22.2 | 20.9 | 21.7 | 21.5 | 21.9 | 22.3 | 22.5 | 22.8 |
| Active master's heap, MiB | 19 | 22 | 26 | 32 | 39 | 42 | 49 | 55 | 56 |
| Standby's heap, MiB | 13 | 15 | 19 | 22 | 26 | 26 | 27 | 28 | 28 |
| A coordinator's disk, MiB | 1 | 2 | 3 | 4 | 5 | 6 | 8 | 10 | 12 |

- **Files per region level off.** From minute 45 on, every sample was between 20.2 and 23.3, while the regions nearly tripled. No sampled region had over 37.
- **The heat map's keys level off after its hour of history.** The active master had 134,000 of them at minute 60, and 125,000 at minute 111.
- The active master's other growth was in byte arrays, and stopped at about minute 100. The metadata's block cache of up to 32 MiB would explain it, which was not verified.
- The coordinator's disk had not levelled off. By the code, it keeps five snapshots and their logs. This run does not show that bound.
