# Large rows exhaust the heap of a region server with several shards

An independent model tester had eight clients append a byte to two cells of 16 MB in one row each. A default region server, with 4 shards and 1,904 MiB,
ended with `OutOfMemoryError`. With one shard it survived. Another server exited under plain puts of such rows.

**Cause.** A heap dump had 1,718 MiB of arrays.

- One such append makes about 350 MB of copies, since its log entry has both the cells and the result. Three shards were doing that at once.
- Each limit of a shard admits one item of any size: requests in progress, loaded blocks, the log's backlog, results, memtables, and the large values of jobs.
- Reused cursors and slices kept their last array reachable: a log entry of 61 MiB for each memtable and each `RowApplier`, and a request for each `WriteHandler`.

**Fix.** The shards of a process share `LargeRowMemory`, which work on rows of up to 1 MiB never accesses.

| work | bound | beyond it |
| --- | --- | --- |
| Requests that load, filter or write a larger row, until their responses (`RowReservation`) | 32 MiB, or one larger row | They wait in order, and are rejected once 128 MiB wait |
| Flushes, spills and compactions of larger entries | 32 MiB, or one larger entry | They wait. A job's throttle waits outside the budget |
| Writes and updates of over 8 MiB | 192 MiB | Rejected |
| The excess of the other shards' memtables over their limits | 32 MiB | Writes of larger rows are rejected |

A request that waits for the budget releases its blocks, and one that waits for a row lock releases the budget, so neither can deadlock with a holder.
No test forces those two orders. The cursors are cleared, and the shards divide the size of the reused entry buffer.

**Result.** One run each, of 15 to 25 s, on rows of 32 MB. The whole cluster and its clients shared 3 CPUs. No server exited.

| load | shards | clients | completed; timed out | largest heap after a collection, of 1,904 MiB |
| --- | --- | --- | --- | --- |
| Appends | 4 | 8 | 45; 0 | 928 |
| Appends | 8 | 8 | 39; 0 | 892 |
| Appends | 4 | 80 | 52; 53 | 1,011 |
| Puts | 4 | 80 | 52; 46 | 1,344 |
| Gets, conditions, and gets with 128 MB of filter output | 8 | 80 | 105; 12 | 1,064 |
| All of these, beside 16 clients with small rows | 4 | 96 | 16; 68, and 1,109 small | 1,346 |
| The same | 8 | 96 | 16; 67, and 1,822 small | 1,315 |

With 16 shards and 3,632 MiB, a server survived appends to 16 MB rows, and puts of 32 MB with its master killed.

**Cost.** A process works on one full row at a time, whatever its shard count. A shard whose log stalls delays the large rows of the others until it recovers or is fenced.
Under a tenfold overload, half or more of the large writes time out. The throughput of small rows was not measured.

**Not bounded per process.** Each shard still decodes one request before it can reject it, and copies a row of up to 8 MiB that lies only in its memtables without a reservation.

**Failed attempt.** Large requests first counted only against the process's budget. `WriteOverloadTest` showed that a shard with 128 MiB of them must still reject further writes unparsed.

**Tests.** `LargeRowMemoryTest`, `LargeRowTest#flushesOnlySmallRowsWhileAnotherShardHoldsTheJobBudget`, `MemtableTest#keepsNoReferenceToTheArrayOfALargeEntry`.
