# After an upgrade from 0.1.0, expired cells count toward the row size limit

An independent model tester upgraded with a downtime of under 30 s, and wrote 20 MiB to a row of a new table. Over two downtimes after those cells had expired, another 20 MiB were rejected. By the code, that lasts 24 hours.

0.1.0 stored no cluster time, so nothing bounds a clock error at the upgrade. `PendingClockSteps.suspendErasure` restarts the erasure time from 0, and `RowSizeLimit` measured the row at that time.
A model-written test showed the same after any downtime, for its length, also with cells that were written afterwards.

## Fix

The owner's monotonic clock has measured the age of a cell whose timestamp it assigned. A put at the limit now erases such cells once they have expired by that clock and by cluster time.
A stored cell does not show who chose its timestamp. So `TimestampTracker` keeps the region's highest other timestamp: explicit, or stored before the region opened. Only later cells qualify.

The cost is one more pass over each entry's mutations in the memtable. Throughput was not measured.

The first version also read the monotonic clock a second time for each row. `HeavyWorkTest.servesSmallWritesBesideABackfill`, which charges time per clock read, then counted 3 small writes and requires over 8.
A bisection first failed on stale generated sources, and the pause meter was wrongly suspected. The tracker now uses the reading from which the timestamp was assigned.

## What remains

Other expired cells still count: those that precede a restart, move or merge, or an explicit timestamp or increment in their region.

| history with an error | equal history | conflict |
| --- | --- | --- |
| The clocks are ahead since the restart, and hide a cell that precedes it or has a correct explicit timestamp | A downtime, in which that cell expired, or an old explicit timestamp | The first must keep the cell and the second must accept the put. Doing both makes the row's size unbounded |
| The clocks jump ahead under 0.1.0, and stay so through the upgrade | 0.1.0 was idle for that long | The same |

The second row rules out starting the erasure time from any time that 0.1.0 left behind, such as its highest timestamp.
Cells that an earlier owner assigned after the downtime are decidable, if the log and the region record carried the tracker's state. That was not built.

## Tests

`StoredDataTest.excludesExpiredCellsFromRowSizeAfterUpgradeWithoutStoredTime` and five cases of `RowSizeAfterDowntimeTest` failed without the fix, and the tester's script now passes.
`keepsHiddenCellWithExplicitTimestamp` fails if a new owner ignores the stored timestamps. `excludesExpiredCellWithExplicitTimestamp` is expected to fail.
