# A drop goes ahead while regions are unavailable, and undrop loses their writes

**Found by** design: the manual described it. An independent model tester showed it on real processes.

**How it showed.** A table was dropped while its only region server was down. `table undrop` returned 100 of 1,000 rows.

**Cause.** After 17 s without a complete flush, the drop committed with an incomplete snapshot, so that a broken table could be dropped.

**Fix.** The drop or alteration fails with `UNAVAILABLE`, changes nothing, and names `--purge`. A drop first waits until all regions serve.
Otherwise each failing attempt would stop the writes to the table's healthy regions. A first version flushed instead of waiting, which accepted writes for too long: `RangeDeleteTest` failed.

Keeping the logs of unflushed regions in the snapshot would let the drop succeed. It was not tried: it needs a revocation of live owners, and a replay into clones.

**Cost.** A table with an unavailable region can only be purged, which the gateway and the client of 0.1.0 cannot request.
If the regions serve but cannot flush, each attempt rejects writes for 12 s.

**What remains.** An incomplete snapshot of an earlier version stays incomplete, and is listed as such.

**Tests.** `MaintenanceProofTest.rejectsDropAndAlterationWithoutCompleteUndoSnapshot` failed without the fix. `UndoTest` had asserted the loss, and the fault tests skipped
an incomplete or missing undo snapshot. They now undrop every table that they drop, and report a missing snapshot unless the undo period has passed or a disk was full.
