# Removing expired cells and tombstones

## Problem

The policy knew only each file's lowest and highest timestamp, and whether it had a delete.

- One stale timestamp made a file seem half expired, and its rewrite included all older files.
- A merge could span 77 of 100 days. Simulated regions took up to 1.75 times their live size, and without a series prefix wrote each byte 8 to 11 times.
- Nothing removed tombstones. The head of a queue behind 4 million deleted rows took a second to read, indefinitely.

The targets were 1.15 times the live size, and 4 writes a byte including the flush.

## Expiry

`ExpirySimulationTest` runs the policy on one region with an age limit of 100 days. One of 600 servers flushes about 50 times a day, and one of 48 about 650 times.

| flushes a day | region | timestamps | writes a byte | peak space | most files |
| --- | --- | --- | --- | --- | --- |
| 2 | 7.5 GB | right | 2.7 | 1.09 | 29 |
| 50 | 10 MB to 7.5 GB | right, or 0.1% stale | 3.7 | 1.08 | 45 |
| 50 | 3.1 and 7.5 GB | 5% a week late | 3.7 | 1.09 | 45 |
| 50 | the same | 10% stale | 3.4 | 1.11 | 45 |
| 50 | the same | 0.1% or 10% far in the future | 3.7 to 3.8 | 1.12 | 63 |
| 650 | 100 MB to 7.35 GB | right | 3.9 to 3.95 | 1.04 | 60 |
| 50 | 3.1 GB, `table compact` on day 120 of 250 | right | **5.6** | 1.13 | 45 |

A series prefix hardly changes these figures. The simulation has no splits.

| option | result |
| --- | --- |
| Windows by cell timestamp | Not built. A backfill by vehicle gives every file the whole range, so none could be merged |
| **Windows by the time of the flush** | Their number is bounded whatever clients write |
| A run is final once it spans a 40th of the limit | 3.0 writes but 63 files at 50 flushes a day, and 4.06 writes at 650 |
| **A run is final after three merges** | The table above |
| Runs below 32 KiB count as equal, as in other tables | 4.7 writes for the 100 MB region. The floor is 1 KiB in windows |
| Growth factors of 10 to 12 | 4.00 to 4.02 writes and up to 87 files at 650 flushes a day. The range is now 13 to 17 |
| No age limit in a merge above a file with an expired cell, as before | The oldest window always has one, so stale cells stayed: 5.3 to 7.5 writes with 10% stale |
| **Such a merge drops the cells that are older than all cells of the older files** | They can overwrite nothing. 3.4 writes |

A file whose timestamps are spread widely records 16 quantiles, weighted by bytes. They serve only what windows cannot: future cells that keep a window from being
dropped, backfills, families with a shorter limit, and the single run that `table compact` leaves. That run is rewritten each time an eighth of it has expired,
which keeps the bound on space and breaks the one on writes.

## What windows cost

Without a series prefix, a scan opens every window. **Its latency was not measured.** A region therefore starts to use windows only when its files span a 64th of the limit.

If rows are overwritten, each window would keep a version. Each file records its lowest key hash, a MinHash of one element: equal values mean common keys. A region
in which an eighth of the bytes repeat a newer file's value is merged without windows. Rare overwrites go unnoticed, and stay until they expire.

## On a running cluster

One region server, no series prefix, an age limit of 40 s, and four flushes a second for 110 s. Values were random; 0.1% of the cells were stale, 0.1% in the future and 2% late.
One run each, on a busy machine.

| | 0.1.0 | now |
| --- | --- | --- |
| Peak space over live data | 1.31 | 1.12 |
| Bytes that a file server wrote per byte of rows, log included | 11.9 | 4.4 |
| Most files | 17 | 49 |

**The first attempt failed.** With ten flushes a second of twice the size, the region reached 201 files and 2.1 times its live size (0.1.0: 144 and 1.8). A region runs one compaction at a
time, merges fell behind, and removing expired cells had the lowest priority. It now precedes ordinary merges.

That bounded the space but not the files. The [paced](compaction-pacing.md) backlog has one plan per region, however many windows wait for their merge, so compactions kept their lowest rate
until the region rejected writes at 201 files. The faster load, on a server with four shards, one run each on a busy machine:

| | peak space | most files |
| --- | --- | --- |
| Expired cells first | 1.29 | 201 |
| That, with ten times `storage.compaction-rate`, to confirm the cause | 1.13 | 51 |
| **That, with the maximum rate from half of `region.max-file-count` on** | 1.18 | 123 |

The region no longer reaches the limit, but it stays near 100 files, and **misses the target of 1.15**. A rate that rises with the file count was not built, because it would change the pacing of every table.

## Smaller windows

The runs above left no margin. Later ones measured a file server's replica files every 0.1 s, [as docs/scaling.md describes](../measurements/hundred-days.md#expiry), and so included the file format and
the merge that closes a window. These are the median and peak space of one region with wrong timestamps and no series prefix, in one run each:

| | 2 flushes a second | 10 flushes a second |
| --- | --- | --- |
| Windows of a twelfth of the limit | 1.13, 1.26 | 1.18, 1.32 |
| A 24th, and the oldest expiring file is rewritten once three quarters of it have expired | 1.07, 1.16 | 1.13, 1.25 |
| **That, also behind small remainders of earlier rewrites** | 1.06, 1.12 | 1.11, 1.17 |

The last row ran on machines of its own, and the others shared theirs. The simulation separates the two changes of the second row. At 50 flushes a day, windows of a 12th, 20th and 24th
peak at 1.08, 1.05 and 1.04, write each byte 3.7, 3.3 and 3.2 times, and have 45, 50 and 53 files. With 0.1% future cells, which keep every window from being dropped, the peak
stayed at 1.11 until the early rewrite lowered it to 1.04. The simulation did not show the remainders.

An age limit of 200 s gave medians of 1.22 to 1.30 with the old windows. That was below `storage.receipt-retention`, and a file with live deduplication records is not dropped.

`table compact` now rewrites one window at a time. That lowered its case in the simulation from 5.6 writes a byte to 4.04, and the smaller windows to 3.6. The requested rewrite is 0.4 of them.

## Tombstones

A file's tombstone count triggers a merge from the oldest file on. That misses tombstones in the memtable, and those that are a small share of a long queue. So scans
count the deleted rows that they skip, and a region is flushed and compacted once that has cost about as much as the rewrite. The factor of four skipped rows
per rewritten row is an estimate.

With 4.1 million rows, of which the first 4 million were then deleted, 0.1.0 took 1.0 to 2.2 s for the first row throughout 25 s. Now the first two reads took 2.4 and 2.0 s,
and from 6 s after the last delete the median was 1 ms. On a more heavily loaded machine that took 18 s.
