# A codec for rows that resemble their predecessors

## Problem

At 280,000 rows/s, flushes and compactions took 4.1 µs a row, of which zstd was 2.5, and the log's zstd took another 1.25. A row is compressed three times and decompressed once before it is a minute old.
The aims were 1 µs for flushes and compactions, and 900 disk bytes a row instead of 1,075.

## Options

| option | judgement |
| --- | --- |
| LZ4 for short-lived bytes | [Measured before](codecs.md#lz4-for-short-lived-bytes-and-larger-merged-blocks): a fifth more bytes |
| Columnar blocks everywhere | [Measured before](columnar-blocks.md#which-files-are-encoded): 1.9 µs more |
| Fewer merges, or splits that rewrite less | Not built. [A byte is merged about once](file-count-target.md), and without that merge the files per region grow |
| Merges that copy encoded blocks | Not built. The inputs interleave every few rows |
| Digits in a stream of nibbles, and LZ4 for the rest | Rejected on paper, at about 130 bytes a row: it stores the constant digits too |
| **Differences from the previous record, by a learned template** | Chosen |

zstd spends its time on finding that a row repeats the previous one, and on new entropy tables for every block. A template states both once.
It needs no record boundaries, so one codec serves blocks and log batches: a record starts at an *anchor*, a string that occurs once in each.
The template affects only the size. Bytes that do not fit it become patches or gaps.

## Steps

`RecordCodecBenchmark FLEET:4`, which has four rows a vehicle, as a flush does. Times are ns a row on a loaded machine, from one to five runs, and vary by a fifth. Encoding includes learning and verification.

| step | bytes a row | encode | decode |
| --- | --- | --- | --- |
| zstd, 8 KiB | 108.9 | 850 to 1,190 | 320 to 530 |
| A flag for each field, 16 KiB | 86.0 | 620 to 720 | 210 to 225 |
| Masked records: one `Long.compress` a word, without a branch on the content | 91.4 | 420 to 490 | 140 to 200 |
| Masks cached by layout | 91.4 | 440 to 480 | 120 |

- **Wrong guess:** that coding field by field would take 200 ns. It took about 20 ns a field, so most of the gain needed the masks. They cost 5 bytes a row, since they also store fields that have not changed.
- The last step's gain in encoding is within the noise.
- Verification is a decoding, and thus a quarter of the encoding time. It stays, because a defect in the log's codec would lose confirmed writes.
- With files of 800 rows, learning took as long as encoding. The files of one job now share their template. That was not timed alone, nor was the single parse of a row for both kinds of statistics.
- `Long.compress` is one instruction on x86 with BMI2. Other processors were not measured.

## Other data

**The gain is for long records whose fields keep their widths.** Cells are zstd / selected by probing, from one run.

| rows | bytes a row | encode | decode | share in the template codec |
| --- | --- | --- | --- | --- |
| Fleet, 60 rows a vehicle | 100.8 / 76.8 | 897 / 418 | 421 / 116 | 99% |
| Fleet, one row a vehicle | 136.5 / 109.1 | 1,096 / 535 | 538 / 179 | 99% |
| `EVENT_JSON` | 75.4 / 67.7 | 588 / 685 | 213 / 164 | 99% |
| `TEXT_COLUMNS` | 54.6 / 55.7 | 661 / 742 | 283 / 223 | 52% |
| Real engine readings, JSON | 95.5 / 95.5 | 1,351 / 1,482 | 484 / 499 | 0 |
| `DOUBLE_COLUMNS` | 51.5 / 51.5 | 795 / 871 | 310 / 335 | 0 |
| `PROTOBUF` | 67.5 / 67.5 | 406 / 516 | 132 / 134 | 0 |
| `BINARY_STRUCT` | 42.4 / 40.9 | 426 / 649 | 174 / 195 | 76% |

Rejected templates cost about 0.1 µs a row in files of 10,000 rows. After the last row's result, records under 128 bytes keep zstd.
The first version also replaced LZ4 and uncompressed blocks, which took random values from 62 to 532 ns for 7% of their bytes. It now replaces only zstd.
A file with template blocks is converted like any other, so the size of old files is unchanged.

## In the engine

One thread, with files in memory: 15 flushes of 4,000 vehicles with four rows each, and then one merge. Cells are the best of four alternating rounds in one run.

| | zstd | template |
| --- | --- | --- |
| Flush, µs; bytes a row | 1.33; 113.2 | 0.87; 95.0 |
| Merge, µs; bytes a row | 1.33; 92.7 | 0.63; 71.5 |
| Cold get; 12 rows, after the merge, µs | 19.4; 22.2 | 15.1; 17.9 |

With 1,000 vehicles, where each file learns for only 4,000 rows, the flush took 1.85 against 1.52 µs. A get from the 15 unmerged files took 23 against 17 µs, and 12 rows 60 against 50.

## On a cluster

`bench local` at 280,000 rows/s with 50,000 vehicles on 8 cores, profiled for 20 s after 45 s. Each column is **one run**, on a machine whose other cores were busy, and before the change to the log below.
The first is `18bdb5bd`. The second also has changes to reads and the change stream. Neither had a failed operation or a violation, and both were stopped before their audit.

| | zstd | template |
| --- | --- | --- |
| Flushes and compactions, µs a row | 4.8 | 2.8 |
| Log compression, µs a row | 1.3 | 1.5 |
| Event loops, as a control, µs a row | 7.5 | 6.9 |
| Bytes that the file servers wrote, a row | 1,026 | 913 |
| Splits in 75 s | 175 | 109 |

**The aim of 1 µs is missed.** Smaller files also split less often, which is a part of this gain. Of the 2.8 µs, the codec takes 1.2, of which verification is 0.35.
Most of the rest is flat: statistics, filters and indexes take 0.45, the check whether a row needs a merge 0.3, and reading the memtable 0.25.

## The log was slower at first

The benchmark of blocks had no log batches. In the run above, most log records were coded field by field, which took longer than zstd.
Generated batches with 8 clients reproduced that. The learner had sampled the first 32 records, which came from one or two requests, so a client id could become a literal.
Records of other clients then ended early, and the template was still within an eighth of zstd, so it was never replaced.
The sample is now spread over the batch, and a probe learns again if under three quarters of the bytes are in masked records.

| generated batches, five seeds | bytes a row | ns a row |
| --- | --- | --- |
| zstd | 126 | 830 to 1,140 |
| The first 32 records | 131 to 138 | 860 to 1,120 |
| **Spread, and learned again** | 108 to 114 | 400 to 735 |

One more cluster run, of `9b9ea155`, which also has changes to other parts: log compression took **0.6 µs** a row, flushes and compactions 2.9 on their threads, as in the table, or 3.2 on all threads, and the file servers wrote **853 bytes** a row.
These runs are short, so they omit the later merges and the conversion to columnar blocks.
