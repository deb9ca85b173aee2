# Snapshots and undo

A trial as an HBase operator showed that a dropped table, or `max-age=100m` typed for `100d`, was final. Files are immutable and region records already share them,
so a snapshot can be a copy of those records. Only the chosen options below were built.

## Capturing a table

| option | verdict |
| --- | --- |
| Keep the redo points, and flush nothing | Log entries carry the table id and live logs are truncated. A clone would need a replay across tables, and a snapshot would pin every server's log |
| Flush, and copy all records in one transaction | 40,000 records stall the master's loop, as a creation once did, and with their files exceed one write |
| Flush, pin all files in memory, and write that state in batches | The pin is one pass over every reference. It gains no single point in time, since servers flush at different moments |
| Flush, and copy the *present* records in batches | Chosen. A file gains a reference only while it has one, so nothing is pinned. A merge across the last copied boundary makes the copy step back to a common boundary |

A clone needed less than expected. Files hold no table id, and the order of a region's sources is their order in its record, with no sequence number. So new
files mask cloned ones by being appended. The clone keeps the family ids, the retired retention rules and the maximum timestamp. It also keeps the
deduplication records, so a retry that reaches an undropped table finds its first attempt.

A wrong guess: that a region which moves away and back during the flush escapes it, because the master compares only owners, and a move carries unflushed entries.
A check of epochs was written and removed again: the move back begins with a flush of its own.

## Undo

A snapshot before the drop loses the writes that are acknowledged between its flush and the commit. The mutant `undo-rejects-writes` is that design. So a drop first marks
the schema, and servers reject writes to what is being dropped, which are about to fail anyway. A shorter retention rule gets no mark: its table stays in
use, and would take no writes for seconds.

One full disk does not evict undo snapshots, since placement avoids it. They are evicted once fewer than three failure domains have ample space, half of their bytes at a time,
with a pause for the garbage collector.

Seed 113 of the simulation with wrong clocks kept an undo snapshot past its period: one that is dated while cluster time is ahead expires late by that error.
Moving its expiry back would let a wrong step backwards shorten the period. So a snapshot also expires once one master has held it for the whole period.

## The master's heap

The first version kept parsed records, and limited them to 3 million references. That limit ignored the heap, which is 1 GiB in a local cluster. Records now stay
serialized, within a quarter of the heap.

That was also expected to end the master's pauses of 1 s and more, which began at the fifth snapshot of 40,000 regions and caused failovers. It did not. Both versions ran
with the serial collector that `cluster start` gives a master, on a machine with a load average of 50 to 140. Snapshots took 3.4 to 13.1 s before and 5.6 to 16.1 s after,
the slowest across a failover. Clones took 7 to 29 s, and in each run one had not finished when the run's time limit ended it.

## 40,000 regions

One run of a local cluster on 16 shared CPUs, with G1 and 4 GiB of heap in every process. Each region got a new row before each snapshot, and one client wrote single rows
during the snapshots and clones. No master paused or failed over.

| operation | file references | time | longest put |
| --- | --- | --- | --- |
| Six snapshots | 40,000 to 236,000 | 1.8, 1.9, 3.0, 3.0, 3.9 and 3.9 s | 65 to 163 ms |
| Two clones | 236,000 | 2.1 and 2.4 s | 163 ms |
| `table drop`, twice, after a restart | about the same | 1.8 and 2.5 s | |
| `table undrop`, twice | about the same | 6.4 and 4.1 s | |

The 1.5 million references of a full-size table were not measured.
