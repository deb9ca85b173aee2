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
for the client's first write, all of it round trips.

### Handing the last entries over

Those round trips were the flush's append, its seal in the catalog, its commit, the release, the master's request to open, the claim, and then the cold reads of the new owner.

| option | verdict |
| --- | --- |
| Merge the flush's commit with the release | Saves two of 13 round trips. Not built |
| The target replays the old owner's log | A log can only be read once it is sealed, and it holds all other regions' rows. Not built |
| Export the memtable's rows, and never flush | Saves a file per move, but needs a second encoding of deltas and receipts. Not built |
| **Flush online, copy the later log entries, and send them to the target, which logs them and commits** | Built. The copy has the log's format, so the target applies it as it does a replay |

The target commits, not the old owner, because the target must know when it can discard the entries, and only a committer learns a definite outcome. The old owner
settles a doubt by raising the epoch, as a split's rollback does. The prefetch moved before the offline period in the same change, so their gains alone are unknown.

| same machines, 10,000 rows/s, 200 moves | stall p50, ms | p99 | longest | write p99 | seconds |
| --- | --- | --- | --- | --- | --- |
| Before | 66 | 123 | 130 | 64 | 49 |
| After | 29 | 57 | 119 | 36 | 60 |

A move takes about 55 ms longer, online. It also needs a connection between the two servers, and a target that stops answering costs a stall of 1 s.

The offline flush had also kept an invariant: no region left rows in the active memtable. They now stay there, and would hide later deletes if the region came back. A server
therefore freezes a memtable that has rows in the range of a region that it opens. The target puts the entries in a memtable of their own, because after a failed
move their receipts would suppress the retry of a write that never took effect.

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

| option | verdict |
| --- | --- |
| Sort a file's receipts by key | Changes the format, and every flush would sort. Not built |
| Keep the old file for its receipts until they expire | The debt would last 5 minutes longer. Not built |
| **One scan keeps the receipts of all the server's references to the file** | Built, within 32 MiB |

| change | seconds for 67,000 references | regions a second | write p99, ms |
| --- | --- | --- | --- |
| One scan per file | 22 | 190 | 253 |
| + the references are listed once in 5 s, and rewritten at 150 a second on each server | 56 | 74 | 32 |

The guess that the receipts caused the latency was half right: they had also been the only brake. A profile then gave half of the event loop to the new code, which listed all of
the server's references for each input. The listing and the rate were not measured apart. Charging each job a fixed number of bytes would not have worked, since the byte rate rises eightfold under a backlog.
