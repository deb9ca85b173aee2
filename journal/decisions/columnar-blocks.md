# Columnar blocks

## The problem

Disks set the fleet's cost. zstd stored a merged fleet row in 92 bytes, against an entropy of 54, and seven short text columns in 56.
It codes digits one by one, and cannot subtract one reading from the next.

## The design

- **A value is a path through a graph of tokens**, each a literal and a field. A token is identified by its literal and that literal's occurrence in the value,
  so a JSON field keeps one integer sequence whichever other fields are present, and an optional field costs a bit. One template per distinct skeleton was
  rejected on paper: seven optional fields give 128 templates for 256 rows. A row is a path through columns in the same way, which covers versions and deletes.
- **The tokenizer is selected per column** by encoding 48 values with each: text, protobuf, words of 1 to 8 bytes, or none.
- **Reads decode a range of rows.** All earlier paths move through the graph together to find each token's position. So a block can have six times the content
  of one in the row format, which repays its literals. What must be decompressed for any read is kept to one row block's size.
- **The decoded cache tier takes a columnar block on every 16th use**, or every 4th while it has space. Use counts are not reset on eviction, so the rule for row blocks
  would have decoded a whole block for each get.
- Files with such blocks have version 3, because the compactions of 0.3.0 would skip blocks of an unknown kind.

## Sizes and times

`ColumnarBenchmark`: 60,000 rows in series of 3,000, timestamps with a jitter of one second, a cache of 2 MiB, and files in memory, so no time includes a fetch.
Cells are the row format / columnar. Bytes are whole files. Times are CPU time, the best of five alternating rounds in **one run** on a loaded machine, and vary by a quarter.
The engine readings are 60,000 rows of the `drive` and `live` files of `eron93br/carOBD`. They compress better than the selection behind the target of 45 bytes, which took 96.

| rows | bytes a row | compaction, µs a row | get, µs | 12 rows, µs | scan, ns a row | one column, ns a row |
| --- | --- | --- | --- | --- | --- | --- |
| `FLEET` | 92.5 / 58.3 | 1.1 / 1.7 | 22 / 23 | 27 / 34 | 339 / 379 | 554 / 618 |
| `CSV` | 55.1 / 22.5 | 0.9 / 1.8 | 23 / 32 | 27 / 37 | 205 / 375 | 331 / 472 |
| `PROTOBUF` | 72.7 / 18.2 | 0.4 / 1.6 | 12 / 33 | 16 / 37 | 83 / 295 | 172 / 398 |
| `BINARY_STRUCT` | 43.2 / 16.1 | 0.6 / 0.9 | 21 / 14 | 27 / 17 | 140 / 165 | 217 / 280 |
| `LOG_LINES` | 34.7 / 14.0 | 0.8 / 1.6 | 25 / 19 | 28 / 27 | 144 / 366 | 277 / 517 |
| `PROSE` | 65.3 / 53.6 | 2.1 / 2.4 | 31 / 35 | 40 / 42 | 453 / 523 | 635 / 762 |
| `RANDOM_BYTES` | 443.8 / 443.8 | 0.5 / 0.7 | 10 / 9 | 14 / 14 | 163 / 152 | 322 / 324 |
| Engine readings, JSON | 65.4 / 19.3 | 1.4 / 3.1 | 14 / 17 | 23 / 31 | 503 / 682 | 535 / 923 |
| Engine readings, CSV | 34.1 / 13.2 | 0.9 / 2.5 | 17 / 26 | 23 / 39 | 310 / 406 | 440 / 634 |
| `TEXT_COLUMNS` | 55.8 / 10.4 | 1.4 / 1.3 | 26 / 15 | 54 / 20 | 406 / 279 | 376 / 202 |
| `DOUBLE_COLUMNS` | 50.6 / 10.3 | 1.0 / 1.1 | 20 / 12 | 29 / 17 | 283 / 232 | 318 / 193 |
| `SPARSE_COLUMNS` | 67.2 / 15.3 | 1.2 / 1.8 | 23 / 23 | 35 / 31 | 376 / 358 | 383 / 251 |
| `OPTIONAL_JSON` | 47.3 / 16.7 | 1.0 / 1.6 | 22 / 31 | 29 / 38 | 285 / 330 | 391 / 485 |
| `EVENT_JSON` | 74.2 / 44.4 | 0.9 / 1.5 | 21 / 23 | 26 / 29 | 200 / 341 | 323 / 520 |
| `WIDE_COLUMNS` | 402.4 / 69.6 | 8.6 / 10.1 | 31 / 25 | 69 / 58 | 2713 / 2690 | 2381 / 678 |

Fleet rows with two readings a vehicle, as in a flush, take 112.5 / 72.9 bytes.

Tables of several columns read as fast or faster. **One value with many fields reads slower**, by up to 22 µs, which misses the aim of 10% in the engine alone:
a read parses every token, and sums the differences before its row. The effect on a client's cold get, which also pays for the fetch, was not measured.
Restart points in sequences of differences, and parsing tokens on demand, are the next things to try.

## Which files are encoded

`bench local` at 240,000 rows/s with 50,000 vehicles on 8 cores, profiled for 20 s. One run each, before batched decoding.

| µs a row | row format | every flush and compaction columnar |
| --- | --- | --- |
| Flushes and compactions | 2.5 | 4.4 |
| Scans | 1.1 | 1.2 |
| File servers | 4.0 | 3.5 |
| All servers | 21.6 | 22.7 |
| Write p99; read p99, ms | 37; 22 | 47; 31 |
| Stored bytes a preloaded row | 99.5 | 60.5 |

**Wrong guess:** that encoding and verifying would cost as much as zstd alone. Encoding does, and verification adds half as much again.
So a busy server keeps the row format for files younger than an hour or a time window, and its bytes written a row do not fall.
`storage.columnar-under-load` selects the right column, except for urgent flushes. A server that is not busy encodes its paced flushes too, which spares them a conversion.

The first conversion rule also rewrote files of random bytes, for no gain. `ErasureTest` exposed that, because a deleted value vanished early. Files that no codec has reduced are now left alone.

Not built: merges that copy encoded blocks, since the fleet's inputs interleave every few rows. [Fewer merges](file-count-target.md) and [LZ4 for flushes](codecs.md) had been tried before.

## Decoding speed

| change | effect |
| --- | --- |
| A table of 4-digit groups instead of multiplications, which were 29% of decoding | Not timed alone |
| `ValueBatch`: one token of 24 values at a time | A scan, as a ratio to the row format in one run each: fleet 1.22 to 1.16, engine JSON 1.64 to 1.24 |

## Reads of one row

A profile of a protobuf get had 32% in the paths before the row, 26% in the differences before it, and 20% in the keys. Changes that need no new format:
sums of skipped differences without an array, runs expanded without branches, path counters in one register, and a direct loop for binary keys.
Together they took its ratio to the row format from 2.7 to 1.9, and the fleet's from 1.10 to 0.92, in single runs on a busy machine.

All three costs grow with the rows of a block, so the limit on rows was varied. Cells are bytes a row, and µs a columnar get. The row format's gets took 12 to 31 µs in these runs, so no ratio is given.

| rows a block | `PROTOBUF` | `CSV` | `TEXT_COLUMNS` |
| --- | --- | --- | --- |
| 256 | 18.3, 28 | 22.5, 30 | 10.4 |
| **128** | 19.6, 23 | 24.4, 17 | 11.3, 10 |
| 64 | 23.4, 19 | 29.2, 15 | 13.5, 11 |

128 was chosen. The fleet's blocks are bounded by their content, and do not change. A scan of protobuf values remains about 2.5 to 3 times slower than in the row format, which LZ4 decodes at 90 ns a row.
