# On nearly full disks, a region server's restart stopped the reads of all its tables

An independent model tester filled the memtables while the file servers rejected store files, and restarted the only region server. None of its regions opened.

**Cause.** A replay spills at 7/8 of `region.memtable-memory`, whereas writes are admitted up to all of it. The spill needs a store file, so every attempt failed.

**Fix.** After an attempt that has begun a spill and failed, the replay spills only above 9/8 of that memory. Rows that fitted before the restart therefore fit again.

**Cost.** Such a replay can use a further eighth of the memory, and the server rejects writes until a flush succeeds.

**What remains.** If the new owner has too little free memtable memory for the log, the replay still needs a spill. All regions that open with it stay offline until the disks have space, or the large table is purged.
`FullFileServersTest.servesReadsAfterRestartWithTooLittleMemtableMemory` shows that as an expected failure.

**Test.** `FullFileServersTest.servesReadsAfterRestartWithFullMemtables` failed before the fix.
