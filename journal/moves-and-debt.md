# Moves, balancing and reference debt

Each figure is one run on three machines with round trips of 2 to 3 ms.

## Moves

A move flushed twice, and each flush froze the memtable of the whole table. Ten generations of splits and moves left 31 files per region. Moves that wait together now
share one flush and one commit, and the online flush is skipped below 512 KiB. That left 18 files, in a run with half as many regions.

The online flush had a second job: a region stayed online while the catalog was unreachable. Creating the file before going offline keeps that, and takes the creation out of the stall.

| change | stall p50, ms | p99 |
| --- | --- | --- |
| Batches, no warm-up moves | 90 | 609 |
| Moves in the warm-up too, and a prefetch of summaries | 58 | 130 |
| A quarter of the load | 57 | 134 |

In the first run, the write p99 was 350 to 730 ms for the first 7 s of moves and at most 160 ms afterwards, probably because of compilation. The guess that a fixed delay hid in the rest was wrong: a trace in the simulation shows 25 ms offline and 15 to 20 ms
for the client's first write, all of it round trips. Merging the flush's commit with the release would save about 6 ms, and was not built.

## Balancing

The planner paired each costly server with one cheap one, for four moves and then a pause of 3 s. An empty server got one region a second. It now plans one region at a time against
projected costs, up to 256, and an empty server got 483 regions in 10 s.

## Reads in debt

The guess was that reads were slow for the number of files. They were slow because each small file was cold on its new server: the catalog, the summary, the filter, the index and the
block are five round trips. The new owner now prefetches them.

| change | read p99 before, ms | in debt |
| --- | --- | --- |
| Batched moves | 17 | 63 |
| + prefetch | 17 | 15 |

The second run also had other changes to the read path.

## The drain

| change | regions a second | write p99, ms |
| --- | --- | --- |
| One job per server, 6 servers on busy machines | 23 | 235 |
| Four small jobs per server, 9 servers | 72 | 86 |
| + receipts count against the compaction rate, which starts low | 42 | 61 |
| + a third of the rate | 21 | 42 |

Pacing the output did nothing for this drain. Receipts are ordered by time, so a reference to a thousandth of a recent file reads all of that file's receipts and writes almost nothing.
