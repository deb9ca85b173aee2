# After one failed fsync, a coordinator lacks records, and all replicas of their files are deleted

**Found by** an independent model tester. The leader's fsync blocked during a flush, and failed. After a later restart that member served 38 znodes, and the others 40.
File servers that read from it deleted the flushed file.

**Cause.** A member applies a commit without waiting for its own log. When the log's thread died, ZooKeeper dropped its queue, and rejoined with the tree in memory.
The log then had a gap before the next epoch, which a load accepts.

**Fix.** A failed sync [makes the member reload](coordinator-appends-behind-a-partial-record.md) from its disk. So does leaving a quorum with a tree that is ahead of the log,
whatever the reason. Linux can keep a page as clean after a failed fsync, so a start writes the end of the log again before it syncs it. No test covers that last step.

**Cost.** As for the reload.

**Tests.** `VerifiedDatabaseTest#writesNothingAfterAFailure` and `#discardsATreeThatIsAheadOfTheLog`.
