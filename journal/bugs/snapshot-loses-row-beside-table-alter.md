# A snapshot or backup lacks a row if a family is dropped meanwhile

**Found by** an independent model tester, on real processes, with no fault. Release 0.4.0 has it too.

**How it showed.** While a snapshot waited for the flush of its slowest region, a client wrote a row's new cell, and `table alter --purge` dropped the old family or tightened its rule. The row existed throughout, but 12 of 12 clones and restores lacked it. A replica adopts its source's drops at once, so its snapshot lost the row without `--purge`.

**Cause.** The rows came from the flush, and the schema from the later commit. That schema hid the old cell, and the rows lacked the new one.

**Fix.** `SnapshotAdmin` commits only if the families and their rules are those from before the flush. Otherwise it flushes and copies again. Backups take their snapshots there too. An undo snapshot is ordered with the other alterations of its table.

**Rejected.** The earlier schema cannot be stored, because later files may have a family or retention version that it lacks. An unlimited lock against alterations would let a flush that hangs block them. Asking only whether the later schema destroys cells of the earlier one misses a family that was added and dropped in between.

**Cost.** One more flush if the families change during a snapshot.

**Test.** `SnapshotTest#hasRowWhoseOldCellIsPurgedAfterItsRegionHasFlushed`, with the mutant `snapshot-same-families`.

## The snapshot did not end while the families kept changing

The next tester measured over 40 s at 36 alterations a second. Now a repeated attempt takes its turn among the changes of the table's schema. They wait for it for up to 5 s, and that time doubles with each attempt, so any finite flush fits in the end.
On real processes with four altering threads, three snapshots took 8.7 s, over 10 s and over 10 s before the fix. With it they took 1.1 s, 0.4 s and 0.4 s, and the longest alteration 0.5 s.
The tests are `SnapshotTest#endsWhileFamiliesKeepChanging`, `#endsIfFlushOutlastsFirstDelayOfAlterations` and `#altersTableWhileRepeatedFlushOfSnapshotHangs`.

## A server that had yet to learn of the alteration

Reading found that a snapshot could start between an alteration's commit and its arrival at a region server. That server flushed the old cell, and took the new one while it still served both. The snapshot's schema hid the old cell.
Now the flush waits until every live server has the master's map. So an unresponsive server can delay a snapshot of any table until it is declared dead, and fails it after 20 s.

`SnapshotTest#hasRowWhoseOwnerHasYetToLearnOfDrop` withholds the map from the heartbeats, and failed without the fix. Merely delayed heartbeats did not show the loss, and it was not reproduced on real processes. The mutant is `snapshot-awaits-schema`.

## A dead server blocked the snapshots of other tables

That wait at first included dead servers until their fence. An independent model tester killed a region server and two file servers of its log. `snapshot create` and `backup create` of a table on another server then each failed after 60 s.
A dead server confirms no flush, and its regions reopen only after its fence, so the wait now omits it. On real processes both commands then took about 2 s.

**Rejected.** Waiting only for the table's owners misses the target of a handover in transit, which needs only the schema that its source had.

The test is `SnapshotTest#succeedsWhileDeadServerOfOtherTableIsUnfenced`.
