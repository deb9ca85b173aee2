# Dashboard queries

The latest row of each vehicle needed every id and one scan each. Aggregates and counts moved every row or key to the
client. A time range read the whole table, and a get loaded the key filter of every time window.

## Decisions

| question | chosen | rejected, without being built |
| --- | --- | --- |
| Protocol | Fields of the scan request, which the response echoes. Rights, rate limits and retries apply unchanged, and a client detects a server that ignores the fields | New methods, each with its own guard, accounting and sender |
| Finding the next series | A sorted list of prefixes in each file's summary | A seek in each file, which decodes a block per file and series. It remains for files without a list |
| Numbers | Exact decimals, so results do not depend on page boundaries and cannot overflow | Doubles |
| Masks of skipped files and blocks | The merge omits them. A row within their key bounds is looked up in all sources | Merging every file with deletes or newer cells: under a version limit, that is every later day |
| Block times and row counts | 20 trailing bytes in each index entry, which earlier readers ignore | A new format version |

## Wrong guesses

- The first prefetcher slid its window by one block, and made 513 reads of 1,000 blocks where a test allows 200. It now
  starts only loads of at least 24 expected blocks.
- Block statistics were first collected where the file writer receives a row. The columnar writer buffers rows, so they
  must be collected where a block receives it.
- A count first stopped reading ahead after any block that it had counted from the index. With 50 rows per series and
  file, its first run took 5.5 s, where a full scan took 1.6 s. Only a skip of 48 blocks does so now: 0.47 s.
- The model tests found that such a skip took the end of a decoded range of a columnar block for the end of the block.

## Figures

Medians of `bench queries` in ms, on 500,000 rows in one region with a 32 MiB block cache. The cluster and the client
shared 2 cores with other work, and the JVMs were not warm, so only ratios within a column are of use. Each column is
one run, and no earlier build was compared.

| query | 2,000 vehicles, 5 days | 10 vehicles, 100 days, before the count's correction |
| --- | --- | --- |
| Latest rows | 74 | 6 |
| Empty time range | 4.7 | 1.2 |
| Full scan | 1,174 | 1,263 |
| Scan of one day | 287 | 27 |
| Aggregate of one day | 340 | 66 |
| Count | 320 | 13 |

An aggregate of a JSON field saves the transfer, but takes longer than fetching the rows over loopback without parsing
them. The suspect, not profiled, is one JSON parser per cell.

On 12 undisturbed cores, with 10 vehicles, 100 days and 1,000,000 rows, the same queries took 2.0, 0.8, 2,008, 20, 15
and 97 ms. A run there with 2,000 vehicles, 2,000,000 rows and 15 repeats did not finish within its limit of 60 s.

## JSON templates and aggregates by block

`ColumnarBenchmark FLEET:50` measured 1,594 ns of CPU time per aggregated row in row blocks and 1,137 ns in columnar
blocks, where a scan took 351 and 424 ns. Two changes followed, whose separate gains were not measured:

- The parser derives up to 8 templates per page and input: the literals between an object's scalars. An object that
  matches one needs no parser. Any other goes to the parser, which thus still decides every error.
- An aggregate takes the plain rows of a block together, without the merge, also under a time range.

## The gain of templates and block aggregation

Two simultaneous pairs of `ColumnarBenchmark FLEET:50` on a busy machine, in CPU nanoseconds a row. The slower scan of row blocks is unexplained, and was not measured again.

| phase | before | `b424dc4b` |
| --- | --- | --- |
| Aggregate, row blocks | 1,417; 1,033 | 924; 677 |
| Aggregate, columnar | 1,503; 1,479 | 828; 732 |
| Scan, row blocks | 402; 367 | 503; 465 |
| Scan, columnar | 580; 386 | 414; 482 |

## Aggregates from integer columns

A columnar block already holds a JSON field as integers, but nothing in it says which token that is.

| option | judgement |
| --- | --- |
| Parse one value for each distinct path through the tokens | Not built. Seven optional fields give 128 paths, and the parser does not tell whether a varying token can break the syntax |
| **Run a state machine along every edge of the token graph** | Chosen. It reads each literal once a block, and checks each field's kind: no leading zero in a number, no quote in a string |

The machine is conservative. Exponents, Unicode escapes, numbers in quotes and anything malformed send the block to the parser, which still decides every error.
`ColumnarAggregateTest` edits JSON patterns at random, and compares whatever the machine accepts with the parser. Binary numbers still rebuild their rows.

`ColumnarBenchmark FLEET` took 641 ns an aggregated row before and 112 ns after, in single runs on a busy machine; row blocks stayed at 610 to 620.
The remaining profile is flat: 25% for the directory, 22% for keys, 28% for parsing tokens and proving the syntax, and 22% for the sums.
A count takes a block's keys and statistics, and no value.

**Wrong guess:** that `bench queries` had been reading columnar files. A requested flush writes row blocks, so it now compacts first.

## Latest rows

| change | reason and effect |
| --- | --- |
| A skip scan caches a series' last row in a file, not its block | 2,000 idle vehicles needed 2,000 blocks, or 96 MB decoded. On two shared cores the query took 19 ms, against 74 ms in the earlier run |
| A series read consults only the files whose suffix bounds could come first | It spares the summaries of older windows. Not timed alone |
| `scanToList` reads a skip scan's regions concurrently, and a page may run for 4 ms | Under load the query took 35 to 38 ms, against 5.5 ms idle, which suggested sequential pages and their read barriers |

**Wrong guess:** that suffix bounds would also spare the main job's scans their index lookups, which cost 0.24 µs a written row. Its vehicles' clocks differ, so all recent files overlap,
and lookups one after another lose the overlap of their cache misses. Overlapping files are therefore consulted together, as before, and that cost remains.
One index for all files of a region would remove it, and was not built.

## Against 0.3.0

`bench/measure-queries idle` with 2,000 vehicles, 5 days and 1,000,000 rows in one region, on 6 server and 2 client cores of a quiet machine, alternating with `7cceb033`.
The client was the same. Cells are the medians of each run in ms. The last column's servers had 4 client cores, and no requested compaction.

| query | 0.3.0, compacted | `23bf0c17`, compacted | 0.3.0; `23bf0c17`, flushed |
| --- | --- | --- | --- |
| Full scan | 885, 776, 818 | 1,066, 1,120, 1,018 | 922, 1,028; 1,505, 1,260 |
| Scan of one day | 820, 702, 726 | 530, 678, 546 | 939, 878; 665, 645 |
| Aggregate of all rows | | 189, 221, 199 | ; 347, 205 |
| Aggregate of one day | | 131, 120, 133 | ; 148, 122 |
| Count | | 0.7, 0.7, 0.7 | ; 46, 25 |
| Latest rows, and their p99 | | 6.3 (13), 5.5 (13), 5.5 (15) | ; 7.5 (14), 7.1 (17) |
| Empty time range | | 0.6, 0.6, 0.6 | ; 0.6, 0.6 |

An aggregate is thus 4 to 6 times as fast as the scan that it replaces, over loopback and without the client's parsing. A day has only 100 rows of a vehicle here, so its query decodes about twice its rows.

**A full scan is 1.3 times slower than in 0.3.0**, in both block formats, while the engine decodes them equally fast. The suspect, not verified, is that three shards leave one region a third of the block cache. That guess [was wrong](background-decoding.md).
A scan's pages are also strictly sequential, so decoding never overlaps the transfer. Decoding the next page's blocks ahead is the next thing to try.

Beside `bench fleet` at 80,000 rows/s on 10 cores, with a continuous aggregate for part of the run, the fleet's p99 was 21.8 and 20.9 ms for writes, and 13.2 and 13.1 ms for reads.
The latest rows of its table took a median of 38 and 35 ms, with a p99 of 113 and 62 ms; through the gateway, 49 and 52 ms, with 87 and 84 ms. That was before the concurrent regions.
With them, one run on 8 cores of a busy machine had a median of 8.7 ms and a p99 of 25.6 ms; through the gateway, 35 and 77 ms. The fleet's p99 in that run was 43 ms for writes and 25 ms for reads.
In two of the three runs the aggregate itself had an outlier, of 2.1 and 4.5 s, which is unexplained.

## 100 days in one region

45 vehicles with 2,700 readings a day are 12,150,000 rows, or 5.3 GB before compression. The block cache had 32 MiB, and the cluster and the client shared 2 cores of a busy machine.
The region was compacted. Cells are the medians of one run, in ms.

| latest rows | old get | one vehicle's day | empty range | full scan | scan of a day | aggregate of a day | aggregate of all | count |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.0 | 2.5 | 7.8 | 0.4 | 15,867 and 18,112 | 346 | 155 | 4,770 | 0.5 |

A day costs 2% of a full scan. Run afterwards on the same cores, 0.3.0 took 4.7 ms for a get, 9.8 ms for a vehicle's day and 16,924 ms for a full scan.
So a vehicle's day is only 1.3 times as fast. With one shard, and thus the same cache, the full scans are about equal.
