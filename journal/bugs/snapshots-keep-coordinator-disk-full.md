# A coordinator never purged the snapshots that had filled its disk

An independent model tester suspected this from the code. A test confirmed it, in which all writes fail until the oldest snapshot is deleted.

**Cause.** Only a running member purged, and only after a successful write of its disk epoch.

**Fix.** `DiskGuard` also purges after each failed step, in any phase, and before it restarts a failed ZooKeeper. That purge keeps the three newest valid snapshots and their logs, the fewest that ZooKeeper allows. It first kept five, like the periodic one.

**Cost.** One purge per second while the disk fails.

**What remains.** A disk that is too small for three snapshots and their logs still needs an operator: `CoordinatorDiskFaultTest#servesOnDiskThatIsTooSmallForThreeSnapshots` is the expected failure.
Keeping fewer was rejected by reasoning. The newest snapshot can be corrupt or be truncated, a full disk hits all members alike, and some disk is too small for any number.

**Test.** `CoordinatorDiskFaultTest.purgesSnapshotsThatFillTheDisk` failed before the fix, with and without a restart. `#servesOnDiskThatIsTooSmallForFiveSnapshots` covers the lower count.
