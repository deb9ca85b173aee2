# A prune removed the backup that a restore was reading

**Found by** an independent model tester. The manual then listed it as a limit.

**How it showed.** A restore from a directory, or in another cluster, failed part of the way with a missing file. A `verify` could report such a file as a defect.

**Cause.** Readers took no lock, so that they need no right to write.

**Fix.** A restore or verification holds a lock of its own in the location, if it can write there. A prune fails while one is held, and removes those of dead jobs.

**Cost.** Nine more requests per reading job by the code, and a renewal every 10 s. In an object store, a prune waits 60 s for a dead reader's lease.

**Remains.** A reader that cannot write is not protected. Nor is one that starts between the prune's check and its deletions, or one beside a prune of 0.4.0.

**Test.** `BackupTest#pruningFailsWhileRestoreReadsDirectory`.
