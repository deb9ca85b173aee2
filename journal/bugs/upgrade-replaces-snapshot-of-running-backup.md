# The upgrade replaces the snapshot of a running backup

**Found by** an independent model tester, on real processes.

**How it showed.** A job was copying under 0.4.0, half of the rows were deleted, and the masters were upgraded. The job succeeded with 300 of 600 rows. After a purge of the table it failed instead, and the last copy of the rows was gone.

**Cause.** [An earlier fix](resumed-backup-ranks-above-later-one.md) reserves a backup's number before its snapshot. For a job without a reservation, it dropped the snapshot and took another.

**Fix.** Such a job keeps its snapshot. It fails if the location's newest backup is from another cluster, or is later than that snapshot.

**Cost.** A job that spans the upgrade fails if another cluster wrote the previous backup, even long ago, because the clocks of two clusters prove no order.

**Tests.** `SharedLocationTest`: `jobKeepsSnapshotThatPrecedesItsReservation` and `jobWithoutReservationFailsAfterBackupThatMayBeLater`.
