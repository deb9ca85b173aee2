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

Columnar values are still rebuilt as text before the field is read.

## The gain of templates and block aggregation

Two simultaneous pairs of `ColumnarBenchmark FLEET:50` on a busy machine, in CPU nanoseconds a row. The slower scan of row blocks is unexplained, and was not measured again.

| phase | before | `b424dc4b` |
| --- | --- | --- |
| Aggregate, row blocks | 1,417; 1,033 | 924; 677 |
| Aggregate, columnar | 1,503; 1,479 | 828; 732 |
| Scan, row blocks | 402; 367 | 503; 465 |
| Scan, columnar | 580; 386 | 414; 482 |
