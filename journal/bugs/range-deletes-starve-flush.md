# Range deletes starve a table's flush, so a snapshot hangs and an undo snapshot lacks rows

**Found by** an independent model tester, on real processes, with no fault.

**How it showed.** 32 threads each put and range-deleted rows of their own region. The undo snapshot of a dropped family had 0 of 100 rows,
and a requested snapshot was unfinished after 45 s.

**Cause.** A flush of several regions started only at an instant when none of them had a flush running, and each range delete flushes its region.
The scheduler of automatic flushes skipped such a table too, and counted those flushes against its concurrency limit. The offline flush of a batch of moves had the same loop.

**Fix.** A flush waits once for the flushes that are running at its start, freezes the memtable, and then flushes each region when that one is idle.
Any flush that starts after the freeze completes its region. The scheduler skips only busy regions, and counts only its own flushes.

**Cost.** Automatic flushes can now run beside requested ones, above `region.max-concurrent-flushes`. The effect on speed was not measured.

**Tests.** `MaintenanceProofTest.rangeDeletesDoNotStarveFlushOfUndoSnapshot` and `rangeDeletesDoNotStarveAutomaticFlush` failed without the fix. The starved move has no test.
