# On full disks, one row of another table kept a purged table's log

A model's reading of the code found this. In a simulation, a purge freed none of its table's 20 MB of unflushed rows. Three real file servers showed the same.

**Cause.** A log is truncated only up to its oldest unflushed row. The flush of that row needs a store file, which the disks reject until the log is freed. The log of a crashed server stayed for the same reason.

**Fix.** While file servers reject store files, a flush is written as a spill if it releases an earlier owner's log, or if its server's log exceeds the memtables by 1 MiB.
The space for spills already covers all memtables, and such a flush removes from them at least what it writes.

**Rejected.** Writing every flush as a spill would add files to each region every 4 minutes, while no compaction has space.

**Cost.** Such a flush ignores `storage.max-file-size`. The space returns when the segment expires, after up to 4 minutes.

**Second cause.** An independent model tester purged the only table, and writes stayed rejected for 261 s. Its log was in the active journal file, which only its age closed.

**Second fix.** Below `file-server.reserved-space`, that file is closed early if it is sparse enough for an immediate relocation. With more live bytes, it still waits for up to 5 minutes.

**Third cause.** If another program had taken the space for spills, the flush had none, although the reserve file was complete.

**Third fix.** A spill that is expected to fit a quarter of the reserve file may use that quarter. File servers report that in a new field, so those of 0.4.0 get no such spill.

**Rejected.** Letting every spill use it: a large one would then fill the disk at each attempt, which stops a coordinator on the same disk, and would fail anyway.

**Cost.** Admitted writes can have a quarter of the reserve instead of half, until the freed log refills it.

**Measured.** On three filled mounts, a purge after a restart of the region server freed 20 MiB of each in 10 s. Before, it freed nothing in 60 s.

**What remains.** With more than 16 MiB of other unflushed rows on that server, the log stays until those tables are purged too: the rows must be copied before their log is freed.
`freesPurgedRowsBehindUnflushedRowsThatExceedQuarterOfReserve` is its expected failure.

**Tests.** `FullFileServersTest.freesPurgedRowsBehindUnflushedRowOfOtherTable` failed before the first fix, and `JournalTest.freesDeletedSegmentInActiveFileOnlyOnLowDisk` before the second.
`freesPurgedRowsBehindUnflushedRowOfOtherTableWithoutFreeSpace` was the expected failure before the third.
