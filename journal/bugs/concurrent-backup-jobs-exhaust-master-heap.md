# Eight backup jobs ended every master

**Found by** an independent model tester, on real processes with a mock of the store.

**How it showed.** Eight verifications of 47,701 files each ended a master with a heap of 256 MiB. The standby resumed the jobs, and ended too.

**Cause.** Each job could take a quarter of the heap, and eight ran at a time.

**Fix.** All jobs share that quarter (`BackupJobMemory`). A job knows its size only after loading its files, so it starts with an eighth. An attempt that exceeds its share ends, and waits for twice as much while it holds none.

**Cost.** A large job starts up to four times, and other jobs wait for it. Not measured.

**Test.** `BackupJobTest#jobsNearFileLimitRunOneAtATime`.
