# On nearly full disks, a region server's restart stopped the reads of all its tables

An independent model tester filled the memtables while the file servers rejected store files, and restarted the only region server. None of its regions opened.

**Cause.** A replay spills at 7/8 of `region.memtable-memory`, whereas writes are admitted up to all of it. The spill needs a store file, so every attempt failed.

**Fix.** After an attempt that has begun a spill and failed, the replay spills only above 9/8 of that memory. Rows that fitted before the restart therefore fit again.

**Cost.** Such a replay can use a further eighth of the memory, and the server rejects writes until a flush succeeds.

**Second cause.** A new owner with too little free memtable memory still needed a spill, and file servers rejected it like any store file.

**Second fix.** Spills may use the space below `file-server.reserved-space`, and `SpillSpace` keeps enough of it free. The master sums the servers' memtable sizes in its heartbeats.
A server rejects writes before that sum exceeds the space above an eighth of that setting, and flushes at half of an equal share.

**Failed attempts.** Accepting spills was not enough, since the logs had taken the space. A fixed equal share per server rejected a lone writer that had room. The log's size is no measure, because it compresses across rows.

**Cost.** Flushes are smaller once the free space is below twice the cluster's memtables. File servers on one host count as sharing a disk. Below `file-server.reserved-space`, writes stop earlier.

**Test.** `FullFileServersTest.servesReadsAfterRestartWithFullMemtables` failed before the fix.
`servesReadsAfterRestartWithTooLittleMemtableMemory` and `recoversAllServersOnOneAfterWritesHaveFilledDisks` failed before the second.

## Regions that fit

If another program had taken the space, one region that fitted neither memory nor disk kept all regions offline that opened with it, even empty ones of other tables.

**Fix.** `PendingGroups` halves a group of regions whose replay fails with all memory on full disks, into at most 16 groups. Each serves as soon as it is recovered. They rejoin when the disks have space.
A spill of up to 16 MiB can also use the reserve file now.

**Cost.** Each group reads the whole log, one at a time. That was not measured.

**Rejected without a trial.** Moving the remaining regions to servers with free memory: a claimed region's record names its new owner's log, which nobody may replay before that owner is fenced.

**What remains.** A group whose own rows fit neither waits for space, or for a purge of its table. `servesReadsAfterRestartWithoutMemoryOrFreeSpace` is its expected failure.

**Test.** `opensRegionsThatFitWhileOtherRegionOfSameLogHasNoMemoryOrFreeSpace`. On real processes, a small table served beside 30 MB of rows that did not fit in 16 MiB. Before, its read timed out.
