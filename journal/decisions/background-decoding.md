# Decoding ahead of a long scan

## Problem

One client's full scan of one region took 1.3 times as long as in 0.3.0 ([dashboard-queries](dashboard-queries.md#against-030)).

**Wrong guess:** that three shards left the region a third of the block cache. A local cluster on 6 cores has one shard in each server, and a single server decoded as slowly.
Profiles of the scan showed the cause. Samples are of one run each on an overloaded machine, so only their ratio to the socket writes, whose work is the same, is of use.

| samples on the event loop | reading the page | of that, decoding | socket writes | reading ÷ writing |
| --- | --- | --- | --- | --- |
| 0.3.0, zstd blocks | 1,406 | 1,098 | 838 | 1.7 |
| Columnar blocks | 2,270 | 1,940 | 827 | 2.7 |
| Columnar blocks, decoded ahead | 971 | 756 | 1,023 | 0.9 |

Printing a columnar block's numbers as JSON takes nearly twice as long as zstd's copies. A scan's pages are sequential, so the server decoded, then sent, and then waited for the client.

## Options

| option | result |
| --- | --- |
| A faster decoder | Not tried: no method has over a tenth of its samples, and it already prints eight digits at once |
| The client requests two pages at once | Not built: a page's first key is known only from the previous page |
| The server computes the next page early | Not built: the page would need its own read barrier, and would be stale after a write |
| **Background threads decode the next blocks** | Chosen. Blocks are immutable, so no guarantee is involved, and it also serves row blocks |

A file cursor that expects over 12,288 further whole rows keeps six tasks of about 1,024 rows ahead of itself. Their results take at most 16 MiB, or an eighth of the cache's size.
No request waits for a task: the event loop decodes a late block itself, which cancels it. A task decodes its blocks from last to first, so that it and a scan that catches up do not both decode all of them.
Scans with a time range, a column selection or an aggregate of numbers decode only parts of blocks, and are unchanged.

## Figures

On an idle machine with 8 server and 8 client cores, `202b8a9c` alternated with 0.3.0 in `bench/measure-queries idle 0-7 8-15 28000 --queries full-scan --readings 100`.
Its medians were 769, 719 and 603 ms, against 1,068, 905 and 917: **0.78 of the release's time**, where it had been 1.3 times as slow. That series has no build without this change.

A first series on a quiet machine [was lost](../measurements/comparison-0.4.md). This one ran alternately on 3 server cores and 1 client core of a machine with a load average of 46 to 69.
Cells are the medians of `bench queries --queries full-scan --readings 100`, in ms.

| 0.3.0 | before | after |
| --- | --- | --- |
| 1,297; 1,684; 1,112 | 1,222; 1,198; 1,371 | 1,604; 955; 1,058 |

The ranges overlap, and the series does not even reproduce the regression. In the profiles, about three quarters of the decoding left the event loop.
The scan's total CPU time did not fall. In samples per socket write, reading and background decoding together rose from 2.7 to 3.0.
