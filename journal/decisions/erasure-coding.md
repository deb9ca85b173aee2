# Erasure coding of old files

## Problem

Disks set the fleet's cost. A merged row took 276 bytes in three replicas, which is 190 TB for 100 days. The target was 105.

| `bench/measure-erasure-coding space`, one run per row | file bytes per row | three replicas | RS(6,3) |
| --- | --- | --- | --- |
| Row blocks, 1.6 million rows | 91.1 | 275.8 | 138.6 |
| Columnar blocks, 2.2 million rows | 58.1 | 175.9 | 88.5 |

So the code alone gains a factor of 1.99. Both runs had two cores, which took only a part of the offered rows; the divisor is the result of `count`.
Time is scaled by an age of 10 s and by one `table compact` in place of the closing of a window. No run had rows expiring meanwhile.

## A shard is a replica with a derived id

| option | judgement |
| --- | --- |
| A new page format with index and generation, and a second store on each server | Scrubbing, inventories, reads and erasure would each need a second path |
| Random shard ids in the record | A shard of a file whose record is lost would look like an unreferenced replica, and be removed |
| **The file's id with the sign bit set and a 4-bit slot XORed in** | Chosen. Pages already carry the id, and the search for a file's replicas cannot find a shard |

The slot stands for the code and the index, so an id determines its content, and no generation is needed. The price: a shard has 16 possible owners, so a removal checks all 16,
and the two codes use all slots. A third code needs a new record version.

## One protocol

Conversion, rebuild, move and the return to replicas all list targets, build, and commit by one compare-and-set. The return exists because the decommissioning of a cluster from ten to eight domains would otherwise never end.

Targets pull. A conversion moves four times the file over the network, against 1.5 for a server that encodes and pushes. At 5 MB/s that is negligible, and it gives an independent check:
each parity shard comes from another replica, and the master verifies the parity equations on 8-byte fingerprints that are linear over the field. CRC32C is not, so it serves only later rebuilds.
A file whose replicas differ under valid page checksums therefore keeps them, and each inventory tries again and logs an error.

A record grows from three locations to nine names and nine checksums. With the names' common prefix stored once, it has under 90 bytes for names like `server-7`. Names without a common prefix cost their full length.
The master interns the name lists. An inventory of 6 million coded files has not been measured.

## Codes

Calculated for 20 TB disks, 2% independent failures a year and no sector errors. Repair times of small clusters are from the throttles.

| disks | scheme | repair, hours | losses a year |
| --- | --- | --- | --- |
| 60 | Replicas in copysets | 1.9 | 1e-9 |
| 60 | RS(6,3) | 5.1 | 2e-12 |
| 10 | RS(6,3) | 30 | 6e-12 |
| 8 | Replicas in copysets | 13 | 9e-10 |
| 8 | RS(4,3) | 28 | 2e-12 |
| 7 | RS(4,2) | 30 | 1e-8 |

Two parities are less durable than replicas, and were rejected. RS(3,3) for seven domains would be durable enough, and was not built.

## Placement

Random placement loses files with almost any four disks. The hash rings of the copysets avoid that, but ring neighbours share a third or more of their files by estimate, and one such source would stretch a rebuild to 12 hours.
`ShardGroups` instead builds two groups per server greedily, so that all pairs share about equally many. For 60 disks, about 3% of the sets of four share a group, against 10% that contain a copyset.
The groups change with the members. Rebuilt and rebalanced shards leave their groups, and nothing moves them back: by estimate, each lost disk adds 8 points until its files expire.

With sources chosen by their running builds, the simulation rebuilds at 16.3 times `file-server.repair-rate`, which is 83% of what the sources' throttles allow: 5.07 hours for 20 TB.
Real processes have not confirmed that rate. Under load, 260 MB took 7 to 8 s including detection and `check`. The first run of `bench/measure-erasure-coding rebuild` had 18 processes on two cores,
and rebuilt 7 MB in 0.65 s, which is too little to show a sustained rate. [Later runs](../measurements/storage-and-query-check.md#rebuild-rate) reached 64 and 74% of the throttles' limit.

## Library

Hadoop's coder comes in a jar of 20 MB, so it is only the tests' oracle, for every set of three lost shards. `GaloisField` has about 130 lines.
On a busy shared core it encoded 555 to 3,042 MB/s against Hadoop's 400 to 531, and rebuilt 233 to 1,302 MB/s of output. Either would be fast enough for a throttle of 34 MB/s.

## What was wrong at first

- **Stale records on region servers.** A move replaces one replica, but a conversion replaces all, so a cold read would have needed the coordinators. Region servers now reload the records of due files, and replicas stay for 32 s.
- **A leaked listing.** `ShardFaultTest`, seed 10, ended with a record that kept a pending target. The master cached a record only after a confirmed write, and nothing on the disks contradicted the old one. A failed write now evicts it. 300 seeds pass.
- **A source that is wrong under valid page checksums** would fail every rebuild that reads it. A mismatch now makes all holders verify their shards.
- A conversion raises the p99 of writes from 8 to as much as 34 ms when ten servers share one disk. That meets the target of 50, and its cause was not profiled.

## Space during ingest and expiry

The 88.5 bytes above followed a requested compaction, and nothing had expired. `bench/measure-erasure-coding retention` requests nothing: it writes 6,000 rows/s to a table whose age limit is 900 s, with a coding age of 9 s and flushes of 16 MiB.
Seven samples of one run, after 1,000 s, had 5.35 million live rows and **102.6 to 110.6 disk bytes a row, with a mean of 107**, which is above the target of 105. The files had 62 to 65 logical bytes a live row.

Two delays do not scale: replicas stay for 32 s after a conversion, and deleted files for 20 s. Here that is six days of data in three replicas, or about 10 bytes a row. So 100 real days should take about 97, which is calculated and not measured.

## Full disks

`FullDiskConversionTest` fills one to ten simulated disks during a conversion, and all of them before a rebuild. Nothing was lost or leaked, and the work ended once there was space. No change was needed.

## A sustained rebuild is still unmeasured

Three attempts to measure a slowed rebuild on two cores failed: they stored too little data in the time available, and `file-server.repair-rate` has a minimum of 1 MiB.
At that rate, a rebuild of a minute needs about 150 MB on the lost disk. The extrapolation of 5.7 to 6.6 hours stands. A tenth more for the sources' throttles would bring it under 6, and was not tried, because its effect on the p99 needs a measurement.

## Latency and rebuild rates

`bench/measure-erasure-coding` ran ten file servers on the shared disk of a virtual AMD EPYC machine.

| `latency`: 80,000 rows/s on 16 cores, p99 in ms over 10 s, three runs | writes | reads |
| --- | --- | --- |
| No conversion | 7.4 to 7.9 | 5.1 to 5.5 |
| From the moment when a backlog of an estimated 1.5 GB is due | 25 to 34 | 10 to 13 |
| From the loss of a server with 260 MB, which was repaired after 7 to 8 s | 15 to 23 | 7.0 to 7.8 |

The sources' throttles limit a rebuild to a third of `file-server.repair-rate` per remaining server.

| rebuild of an idle cluster, one run each | rebuilt | share of that limit |
| --- | --- | --- |
| `rebuild`: ten servers on 12 cores, default rate | 89 MB in 0.6 s, or 149 MB/s | 74% |
| Ten servers with TLS on 2 cores, `file-server.repair-rate=1MiB` | 35 MB in 17.5 s | 64% |
| `RebuildRateTest`: 60 simulated servers, whose disks and network are no limit | 1.1 GB/s | 83% |

At the two measured shares, **20 TB would take 5.7 to 6.6 hours with 60 servers**, and 37 to 43 hours with ten.
That is extrapolated: each server must send and receive about 100 MB/s, which real servers have done only for that 0.6 s.
