# Small operations beside large puts

## Problem

Beside two concurrent puts of 16 MiB, small operations had a p99 of 200 to 300 ms. A profile of the event loop showed two causes.

- The put is one log entry. Every later write, and every read barrier, waited until three file servers had received it and two had synced it.
- The loop passed over the 16 MiB about eleven times in one turn. It also allocated about ten times as much, so the collector ran continuously.

## Options

| option | verdict |
| --- | --- |
| Compress the entry, or send it faster | Not built. The wait stays proportional to the size |
| Fragments as log entries, and an entry that commits them | Not built. Truncation, redo points and moves would each have to keep fragments that precede the entry's LSN |
| Write the value to a file of its own | Not built. It needs a catalog record and garbage collection for each put |
| **Fragments without LSNs, as a dictionary of the segment, and the entry as a delta against it** | Chosen. Replay always decodes a segment from its start, so nothing outside the log knows of it |

The dictionary is the request. The entry differs from it in its header, its assigned timestamps and perhaps a row delete, so the two are aligned at their ends and
compared in blocks of 4 KiB. Correctness does not depend on a match: an entry that differs is stored whole, and so is one whose batch goes to another segment after a failure.
A put is staged only beside small requests, because one fragment at a time is slower than a full pipeline.

## Wrong guesses

- **The segment may roll once the delta is queued.** It then rolled before the delta was sent, and the entry was stored twice. The test that counted stored bytes
  passed, because a segment with fragments alone is deleted at once. The profile showed it.
- **Staging cannot affect admission.** With a small `region.log-max-size`, the fragments filled the log, the put was rejected, and each retry did the same. A put is now staged only if both fit.

## Measurements

`bench scenario large-puts` on 8-core virtual machines, with the servers on 5 or 6 cores, data in memory and a warm JIT. These are single runs. Their p99 without the puts was 3 to 35 ms.

| version, each on top of the last | small load, share of capacity | p99, ms | puts a second alone; share beside small load |
| --- | --- | --- | --- |
| Before | 0.25 | 296 | 13.5; 0.80 |
| Before | 0.02 | 197 | 16; 0.96 |
| Staging, with the early roll | 0.02 | 112 | 9.4; 0.50 |
| No load of the [overwritten value](large-rows.md) | 0.05 | 93 | 11.6; 0.54 |
| No early roll, a reused entry buffer, and frames received into components | 0.05 | 33 | 11.6; 0.83 |
| The same | 0.25 | 81 | 7.6; 0.75 |
| With later changes elsewhere, on another machine, two runs | 0.25 | 51, 45 | 11.9; 0.80, 0.82 |

## Open

- The target of 25 ms is missed. The step that applies the row still takes about 15 ms: it copies the value into the entry, through the merge of a nearly full row, and into the memtable.
- A tenth of the loop's time was in `nmethod_stub_entry_barrier`, which each compiled method calls again after a phase of the collector.
- A row of many small cells with server timestamps matches no block, and is logged twice. Updates and conditional writes are not staged.
