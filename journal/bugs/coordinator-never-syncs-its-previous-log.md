# A restarted coordinator counts an unsynced record as logged, and a power loss removes it

**Found by** an independent model tester, who killed the leader between a write and its fsync, restarted it, and then zeroed the bytes that no process had synced.
The member lacked a committed record, and all replicas of that file were deleted.

**Cause.** The new process read the record from the page cache, and started a new log file. Nothing synced the old one.

**Fix.** Before a load, `ZooKeeperDirectory.recoverLog` syncs every log, the directory and its ancestors. A roll syncs the old file before the new one exists.
A snapshot that was written during commits gets its name only when the log has all of them. A gap that arises anyway [fails the load](coordinator-serves-a-diverged-tree.md).

**Cost.** One fsync per log file at a start, and one per roll.

**Test.** `VerifiedDatabaseTest#syncsThePreviousLogBeforeALoad`. The order of a roll and of a snapshot has no test of its own.
