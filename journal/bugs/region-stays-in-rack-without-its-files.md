# A region stays on a server that reaches no copy of its files

**Found by** a model's review of the limits of [relayed calls](../decisions/relayed-file-calls.md#limits).

**How it showed.** A partition between racks separated the file servers too, so no relay helped. Reads of a region failed for as long as it lasted, although a server in the other rack reached its files. `check` was ok.

**Cause.** The master compared only how many file servers each process misses. It fences a server only for a better connected one, which must reach its log, and here none did.

**Fix.** While a region server misses three file servers, and the master reaches one of those, `UnreadableRegionMover` compares that server's files with the catalog every 10 s. A region that is unreadable in two rounds becomes a violation, and moves to a server that reaches all of its files. A move needs no replay, so the log's location does not matter.

**On real processes,** `check` reported the region, but it did not move in two runs. The second rack had been partitioned first, and a server without regions accumulated that symptom without a bound, so it was no target for four times as long. The time now stops at the symptom's timeout, and the next run moved the region and read its row. `RackPartitionTest#movesFlushedRegionToRackThatWasPartitionedFirst` failed without that bound.

In one run before any fix, regions under load were offline for over 30 s after their owner had lost its file servers in turn. The cause was not examined; their log probably had segments in both racks.

**Rejected.** Moving a region with unflushed rows to a server that may not reach the flush. The region might not open there, and would then stop taking writes too.

**Cost.** One listing of the cached catalog every 10 s during such a partition. It was not measured.

**Remains.** A region with rows on both sides has no server that can read it. `check` reports it: `RackPartitionTest#movesRegionWithRowsInBothRacksWithoutRelay`, an expected failure.

**Test.** `RackPartitionTest#movesFlushedRegionToRackOfItsFilesWithoutRelay` was an expected failure.
