# An hour of the main job with faults

**Question.** Followers, erasure coding and the standby master hold new state. Do memory, files, references and garbage level off under the main job?

Commit `32046251` ran for 65 minutes with five region servers and ten file servers, which shared 8 CPUs with the generator and the sampling. The machine's other CPUs were saturated for most of that time.
An hour of rows did not fit the disk, so there were five cycles of `bench fleet --rate 80000 --vehicles 50000 --duration 11m`, each of which audited and dropped its table. Files were erasure-coded from an age of 3 minutes, but merges replaced most of them first: a sample had at most 49 such files.

Every 30 s, a process was killed (31 times), terminated (34) or paused for 3 s (40), and then started again. One process of each role was exempt, and was sampled 20 s after each cycle.
The audits read 273 million rows. No operation failed, no result was wrong, and all 55 runs of `check` passed.

| after cycle | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Region server: live heap, MiB | 837 | 735 | 680 | 678 | 714 |
| Its resident memory, MiB | 2,064 | 2,076 | 2,072 | 2,072 | 2,073 |
| File server: live heap, MiB | 9.6 | 9.8 | 9.6 | 9.6 | 9.6 |
| Its disk use, MiB | 300 | 377 | 339 | 304 | 535 |
| Coordinator: live heap, MiB | 12.7 | 12.9 | 12.9 | 11.7 | 13.3 |
| Its disk use, MiB | 13 | 27 | 39 | 45 | 48 |
| Master: live heap, MiB | 47 | 59 | 64 | 70 | 72 |
| Garbage files | 0 | 0 | 0 | 0 | 2 |

Threads varied by at most 3 in a process, and file descriptors by at most 20, with no steady rise.

| in cycle | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Splits | 1,074 | 1,032 | 994 | 992 | 979 |
| Files per region: middle; end | 10.8; 13.3 | 12.3; 15.6 | 11.1; 14.6 | 10.0; 14.6 | 11.1; 13.5 |
| References: middle; end | 845; 922 | 484; 1,391 | 1,260; 730 | 450; 294 | 1,499; 360 |
| Write p99, with the faults, ms | 4,693 | 334 | 588 | 334 | 108 |

**Three resources had not levelled off.**

- The master's heap grew ever more slowly. Class histograms attribute nearly all of it to sampled keys, which the console's heat map probably keeps for its hour of history.
- The coordinator's disk use also grew ever more slowly.
- Files per region rose within each cycle, and a table of 11 minutes cannot show their plateau.

The latencies are no figure of the product: the first cycle's coincided with a load average above 150 on the machine.
