# Range delete

## Problem

The only way to delete a vehicle's history was to scan its keys and delete each row, as the gateway's `DropRowRange` did. That logs, flushes and
compacts one tombstone per row, and later scans step over all of them.

## Options

Only the last was built. The others were rejected by reasoning and arithmetic, not by measurement.

| option | verdict |
| --- | --- |
| Range tombstones in the log, memtables and store files, as in RocksDB | It needs no flush. But sources have no sequence numbers, a memtable is shared by regions, and replay routes entries by one key. Three formats would change, and every read would consult tombstones |
| Cut the range out of the references' bounds | The first choice, since reads need no change. But each delete adds a reference per file: 1,000 deletes on 30 files make 30,000, and a region rejects writes above 200. Bounds also select deduplication records, so the retry of a deleted write would apply again. And the request's own id needs a place anyway |
| A list of deleted ranges in each reference | It keeps the deduplication records, but the record still grows by deletes times files |
| **One tombstone in the region record, and a sequence in each reference** | About 50 bytes per delete. An unmasked file costs a read one null check, and a write tests one empty list |

## Details that mattered

- **The range is locked during the flush and the commit.** With "flush, then commit" alone, an increment between the two reads the old counter and its
  result survives the delete, which no order of the two explains. Taking the whole region offline would also work, but would stall the other vehicles for a flush.
- **Reads wait for the commit too.** At first they did not, since only the owner could reveal the deletion. Snapshots made that wrong: one can copy the tombstone
  while the owner still awaits the commit's response.
- **A running compaction is not abandoned.** Its output gets the sequence of its start, so later tombstones mask it. Otherwise a stream of deletes would starve
  the very compactions that remove their tombstones. For the same reason, a rewrite takes the file with the lowest sequence first.
- **A split does not narrow a tombstone.** A retry is routed by its start key, and must learn how far the first attempt reached, or the upper daughter's part would
  be deleted twice. That is safe because the sequence never falls for any key: daughters inherit it, and a merge takes the maximum.
- **A scan reports one deleted row per masked range and file.** If it skipped silently, a page over 3,000 deleted vehicles would have no key at which to resume,
  and would start again after each block load.
- **Ids are bounded by size as well as time.** At 200 deletes a second, five minutes of ids would be 3 MB in a record that every commit carries. A region keeps
  16 KiB of those that mask nothing. A retry of an older one ends with an unknown outcome.

## Measurements

A local cluster of 12 processes with default settings, one region, and rows of 100 random bytes. Its 16 CPUs were shared with builds and tests (load average 35),
so compare the figures only with each other. Each range delete in the first table also flushed 12 rows.

| rows in the range | range delete, three runs | scan and delete by key, one run |
| --- | --- | --- |
| 17,000 | 44, 34, 59 ms | 189 ms |
| 1,000,000 | 60, 29, 51 ms | 4,168 ms |

Then 5,000 of 10,000 vehicles with 50 flushed rows each were deleted from one region, one after another:

| deletes so far | p50 | p99 | `count` of the table | region size |
| --- | --- | --- | --- | --- |
| 1,000 | 8.7 ms | 38 ms | 237 ms | 56 MB |
| 2,000 | 6.1 ms | 19 ms | 175 ms | 56 MB |
| 3,000 | 5.9 ms | 14 ms | 132 ms | 48 MB |
| 4,000 | 5.6 ms | 18 ms | 236 ms | 40 MB |
| 5,000 | 6.8 ms | 18 ms | 99 ms | 33 MB |

The worst case is a vehicle that still reports, since each delete then flushes. 2,000 such deletes on one region took 15 ms at p50 and 35 ms at p99, with the data on tmpfs.
The region had at most 40 files when sampled, and a writer of other vehicles in it saw 0.6 ms and 5.4 ms. On the shared disk, at a load average of 65, a put and its delete took about 110 ms.

A 45 s `fault-test` acknowledged 261 range deletes beside 124 splits, 37 merges, 41 moves and 13 faults, with no violation.

## Costs that remain

- A delete of unflushed rows freezes the table's memtable on that shard, as a move does, and adds a small file.
- A region is rewritten once per 1,300 or so deletes, whatever its size.
- Masked bytes count toward a region's size and its split key until then.
