# 100 days of data

The design allows for 375 TB of replicas on 60 disks of 20 TB, in 17,000 regions and 650,000 files. **No cluster has held that much.** This section has simulations of the real
policies, and runs of version 0.2 on virtual machines with sizes and times scaled down. Each figure is from one run, unless it is a range.

## Repair

Each file server had a machine with 2 vCPUs, and default rates. One lost its disk, with 4 to 8 GB in files of 32 MiB, under `bench fleet --rate 10000`. No operation failed.

| file servers | the disk is | repair, MB/s | per receiving server | write p99 meanwhile, ms | read p99 |
| --- | --- | --- | --- | --- | --- |
| 4 | replaced | 185 | 46 | 30 | 21 |
| 8 | replaced | 417 | 52 | 28 | 20 |
| 12 | replaced | 587 | 49 | 24 | 17 |
| 12 | dead | 561 | 51 | 26 | 19 |

At 49 MB/s each, 60 servers repair a full 20 TB disk in **1.9 hours**. `RepairRateTest` simulates 60 servers, and its rate gives 1.5 hours. A disk of [shards](../../docs/internals/erasure-coding.md#measurements) takes longer.

## Placement, scrubbing and the master

| measure | on | result |
| --- | --- | --- |
| Three of 60 disks are lost together | `PlacementSimulationTest` | Files are on 888 of the 34,220 sets, so some are lost with a probability of 2.6% |
| Four empty disks join 60 | The same | 33 TB move, and utilizations end within 2 points |
| An empty server joins 11, with rounds of 10 s | The machines above | After 2 minutes it had 57 replicas, and the others 52 to 63 |
| A scrubber's pass, with a restart each day | `ScrubberTest` | 11 to 13 days |
| The same, with a period of 140 s and two kills | 2.3 GB, with a corrupt page in each of 290 replicas | All were found after 142 s, including the cluster's start |
| The master is killed | 17,000 regions, 646,000 file references and 650,000 tiny files, all on 8 vCPUs | Its successor is active after 2.5 to 2.9 s, and has about 550 MB of live heap |
| `check` | The same | 9 s, or 14 to 17 s right after a failover |
| All processes restart | The same, with 50,000 more regions and 490,000 replicas per file server | The last region opened after 87 s, with one master failover. **The first `check` ended after 258 s** |

## Expiry

A table with an age limit of 300 s received 2 MB/s of random values for 600 s. *Wrong timestamps* are 0.1% stale, 0.1% far in the future, and 5% late by 7% of the limit.
Space is the size of one file server's replica files, sampled every 0.1 s, divided by the bytes of the live rows. It includes running merges. Writes are those of store files.
A range covers the runs with and without a series prefix.

| regions | flushes a second | timestamps | space before anything expired | median | peak | writes per byte |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2 | right | 1.02 | 1.06 | 1.11 | 2.7 |
| 1 | 2 | wrong | 1.02 | 1.06 | 1.12 | 2.7 |
| 16 | 1 | wrong | 1.03 | 1.10 | 1.15 | 2.1 |
| 1 | 10 | wrong | 1.05 | 1.11 | **1.17** | 3.0 |
| 8 | 3 | wrong | 1.06 | 1.13 | **1.18 to 1.19** | 3.0 |
| 1, with one `table compact` and no prefix | 5 | wrong | 1.03 | 1.08 | 1.15 | 3.4 |

The targets are 1.15 and 4. The bold peaks exceed that against the rows' bytes, and are at most 1.13 times their stored size. `ExpirySimulationTest` has the real time scale, but no file format
or running merges: space peaks at 1.04, or 1.11 if a tenth of the timestamps are wrong, with 2.0 to 3.97 writes per byte.

## What to provide

| resource | need | reason |
| --- | --- | --- |
| Failure domains | Many, such as one per host | A file's copy cannot go to the domains of its two other replicas. With three domains, 19 disks receive, and a repair takes 6 hours |
| Each disk | 134 MB/s of reads and 67 MB/s of writes beside its load, in requests of 512 KiB | Repair. Spinning disks were not measured |
| Each disk | 0.9 MB/s of reads per stored TB | Scrubbing |
| Network | 1.6 Gbit/s per disk, beside the load | Rebuilds of shards |
| Time for a new disk | At least a day per 2.9 TB | Rebalancing |
| Masters | 4 GiB of heap, and [a deployment's JVM options](../../docs/guides/deployment.md) | Those of `cluster start` are too small |
