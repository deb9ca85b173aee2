# A coordinator never purged the snapshots that had filled its disk

An independent model tester suspected this from the code. A test confirmed it, in which all writes fail until the oldest snapshot is deleted.

**Cause.** Only a running member purged, and only after a successful write of its disk epoch.

**Fix.** `DiskGuard` also purges after each failed step, in any phase, and before it restarts a failed ZooKeeper. The purge keeps the five newest valid snapshots and their logs, as before.

**Cost.** One purge per second while the disk fails.

**What remains.** A disk that is too small for five snapshots and their logs still needs an operator.

**Test.** `CoordinatorDiskFaultTest.purgesSnapshotsThatFillTheDisk` failed before the fix, with and without a restart.
