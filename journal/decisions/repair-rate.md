# Repairing and scrubbing a 20 TB disk

## Repair

The master ran eight copies at any cluster size, each from the file's first replica. A replaced disk was still listed, so it received all of its files
itself: 83 hours at `file-server.repair-rate`. The target was two hours on 60 disks, or 41.4 times that rate.

| option | verdict |
| --- | --- |
| A higher rate for each server | Not built. One disk cannot write 2.8 GB/s |
| A scheduler that searches the waiting files for a free source and target | Not built. It scans 32,000 files at each completion, on the master's loop |
| **Three copies per server in file order, each from its least busy source to a target with fewer than four** | File ids are random, so this nearly saturates all targets |

Sources needed a throttle of their own. In a cluster that has just grown from 3 servers to 30, two would otherwise serve 28.

`RepairRateTest` runs the real servers in simulated time. These are multiples of one server's rate:

| servers | dead | replaced |
| --- | --- | --- |
| 6 | 4.9 | 5.0 |
| 20 | 18.2 | 19.0 |
| 60 | 55.8 | 57.1 |

On 12 virtual machines, a dead server was repaired at 242 MB/s before, with a write p99 of 19 ms, and at 561 MB/s afterwards, with 26 ms.
[The other runs](../measurements/hundred-days.md) are single runs too. Two earlier ones reached only 445 MB/s (dead) and 522 MB/s (replaced): 22 writers had overloaded
the disk while they filled it, so it held half as much, and the first and last copies were much of the 6 to 8 s.

## Scrubbing

A fixed 4 MiB/s took 55 days for 20 TB, and each start chose a random position.

| option | verdict |
| --- | --- |
| A position derived from the wall clock | Not built. It needs no file, but skips whatever was due during downtime |
| A stored position, and the stored bytes divided by the period | Not built. Downtime, slow reads and the work that a restart repeats all lengthen the pass |
| **A stored position and start time, and the remaining bytes divided by the remaining time** | In `ScrubberTest`, with a restart each simulated day: 11 to 12 days, and 13 if the server is down a third of the time |
