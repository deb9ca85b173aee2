# Storage engine: memtable, files and compaction

The main job allows about 12 µs of CPU a row for everything, so the engine's insert, flush and
compaction together should take a few microseconds, and a read of the latest row should need no I/O.

## How it was measured

`StorageBenchmark` runs on one thread with files in memory: 16 regions, 40,000 vehicles, 16-byte keys,
400-byte values, a receipt for every row, six flushes of 20,000 rows a region, and a 64 MiB cache. The
memtables hold 8 rows of each vehicle during the reads. Times are that thread's CPU time, without the
collector's threads, and include the copies of the in-memory files.

```
mvn -q -Dquick test -pl engine/storage -am -Dtest=ReadPathTest
java -Xms3g -Xmx3g -XX:+UseTransparentHugePages -cp TEST_CLASS_PATH \
  io.regionstore.storage.StorageBenchmark storage.block-cache-size=64MiB
```

`TEST_CLASS_PATH` is the property `surefire.test.class.path` in the XML report that the first command
writes to `engine/storage/target/surefire-reports`.

The 32-core machine was overloaded throughout (load average 28 to 89). Variants ran side by side, so
compare figures only within one table row or one sentence. No run on an idle machine exists yet.

| step, present code | µs, range of 6 rounds |
| --- | --- |
| insert, with receipt | 1.8 to 2.1 a row |
| flush | 1.6 to 1.8 a row |
| compaction of 6 files | 1.1 to 1.4 a row |
| latest row | 3.2 to 4.6 |
| 12 rows, blocks cached | 15 to 22 |
| 12 rows, uniform over all vehicles | 28 to 35 |
| 48 rows from 5 files, uniform, mostly misses | 146 to 168 |

A row occupies 615 bytes in the memtable and 193 in a compacted file. The goal for an insert was 1 µs,
and these runs miss it. In a profile, over half of the insert samples fall on the first accesses to a
node, which suggests cache misses.

Other shapes, 100,000 writes with receipts to one memtable, then as many reads of one column (3 rounds):

| shape | write, µs | read, µs |
| --- | --- | --- |
| random 19-byte keys | 1.4 to 1.6 | 1.5 to 1.7 |
| the same without receipts | 1.1 to 1.3 | 1.6 to 1.9 |
| the same after a shared 200-byte prefix | 1.8 to 2.1 | 1.9 to 2.7 |
| one counter, 1 version | 0.4 to 1.1 | 0.2 to 0.8 |
| one counter, all versions kept | 0.8 to 2.1 | 0.5 to 1.6 |
| one row that grows to 100,000 columns | 5.1 to 6.1 | 14 to 17 |

## Memtable

- **Counting slots without branches: failed.** The guess was that independent loads of all of a node's
  cache lines would beat a linear search. Inserts took 1.83 to 2.10 µs against 1.56 to 2.02. Reverted.
- **Testing a node's last slot first: kept.** Receipts always arrive at the right edge. It took 1.80 to
  2.07 µs against 2.11 to 2.33 for the branchless variant, which implies about 5% over the plain linear
  search. That is within the noise.
- **Touching the next 12 rows before using them: kept.** Rows lie in arrival order, so a flush misses
  the cache on each. Flush went from 1.86 to 2.17 µs a row to 1.52 to 1.66. Scans did not change
  measurably.

## Receipts are sorted by time, not by row

Sorting them by row would need a filter in every file, and a random insert for every write. With the
operation time first, inserts append, a retried batch finds its receipts in adjacent entries, and no
filter is needed. The cost is about 100 bytes of memtable a row, and that a job with several output
files reads the receipts once for each. Sorting by row was not built.

## Block size

| block | file bytes a row | 12 rows uniform, µs | 48 rows uniform, µs |
| --- | --- | --- | --- |
| 4 KiB | 207 | 27 | 125 to 138 |
| **8 KiB** | 193 | 22 to 26 | 126 to 131 |
| 16 KiB | 184 | 22 to 27 | 144 to 151 |

8 KiB reads as cheaply as 4 KiB and is 7% smaller. These figures leave out the network.

## A short page waits for its block

A page that has rows normally returns them when it meets a missing block. For the 12-row dashboard
read, that would be one client request and one read barrier per uncached file. A page with a row limit
that has cost less than 48 KiB therefore waits for the block and starts again. This follows from the
measured cost of an RPC; the two variants were not compared end to end.

## Compaction

Merging any N adjacent files of roughly similar size lets one large file be rewritten for a small gain.
The policy instead demands that the output be a fixed multiple of the largest input. Simulated on sizes
alone (`CompactionPolicyTest`), while a region grows to 10 GiB:

| table | mean flush | rewrites of each byte | most files |
| --- | --- | --- | --- |
| series with an age limit | 1 MiB | 3.7 | 29 |
| series with an age limit | 10 MiB | 2.7 | 23 |
| other | 1 MiB | 6.0 | 22 |
| other | 10 MiB | 4.1 | 18 |

Rewrites of references after a split come on top of these.

## Can the model test fail?

`EngineModelTest` passed on its first run, which was suspicious. Six defects were then planted, one at
a time, and it caught each within 5 seeds: dropping deletes in a partial compaction, opening a deferred
file after a row with the same key, dropping an expired file that has deletes, dropping one that has
live receipts, treating a wider scan as one series, and not rewinding deletes before masking. Without
defects, seeds 0 to 1,099 pass.
