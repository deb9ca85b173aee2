# A replica's row outgrows the row limit, and its region servers run out of heap

**Found by** an independent model tester, on real processes.

**How it showed.** The target's hosts rebooted, and the source meanwhile wrote 1.4 GiB to one row whose cells expire. The source's row stayed under 25 MiB. In the catch-up, the target's region servers exited with `OutOfMemoryError` in turn.

**Cause.** A replica applied changes without a size check, and relied on the source's rewrites of whole rows. The source needs none while its compactions keep the row small. The replica's erase less after an unconfirmed downtime, with slower clocks, or if they lag.

**Fix.** A change that would take a row's stored deltas past 68 MiB, the most that any source stores, is not applied. The row gets a segment of its own, which copies its current state from the source, and then joins its neighbours again. The other rows keep all their changes. The bound is independent of the target's `storage.max-row-size`, because the source's may be higher.

The tester's two proposals were not taken. Erasing by the change's position would drop cells that the source keeps while its own time is unconfirmed. Waiting for `clock confirm` would stop the whole segment.

**Cost.** The replica's own stream has one rewrite of that row in place of the skipped changes. Each copy costs a commit of the region's record. In a region that may have such a row, each change looks up its row's size. As in any copy, a rule that the source tightens meanwhile can hide the row's old state until the copy arrives. A row that has already grown under 0.4.0 must still be read once.

**Test.** `ReplicaRowSizeTest#copiesRowThatOutgrowsStoredRowLimit`, and the mutant `replica-row-size`.
