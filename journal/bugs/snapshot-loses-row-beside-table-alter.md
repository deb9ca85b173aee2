# A snapshot or backup lacks a row if a family is dropped meanwhile

**Found by** an independent model tester, on real processes, with no fault. Release 0.4.0 has it too.

**How it showed.** While a snapshot waited for the flush of its slowest region, a client wrote a row's new cell, and `table alter --purge` dropped the old family or tightened its rule. The row existed throughout, but 12 of 12 clones and restores lacked it. A replica adopts its source's drops at once, so its snapshot lost the row without `--purge`.

**Cause.** The rows came from the flush, and the schema from the later commit. That schema hid the old cell, and the rows lacked the new one.

**Fix.** `SnapshotAdmin` commits only if the families and their rules are those from before the flush. Otherwise it flushes and copies again. Backups take their snapshots there too. An undo snapshot is ordered with the other alterations of its table.

**Rejected.** The earlier schema cannot be stored, because later files may have a family or retention version that it lacks. A lock against alterations would let a slow flush block them. Asking only whether the later schema destroys cells of the earlier one misses a family that was added and dropped in between.

**Cost.** One more flush for each alteration of the families during a snapshot. A snapshot does not end while they change faster than the table flushes. The next tester measured that on a small table: over 40 s at 36 alterations a second, and under 2 s with pauses of 100 ms. `SnapshotTest#endsWhileFamiliesKeepChanging` is the expected failure.

**Test.** `SnapshotTest#hasRowWhoseOldCellIsPurgedAfterItsRegionHasFlushed`, with the mutant `snapshot-same-families`.
