# The last admitted large write takes the space for its own spill

An independent model tester wrote three rows of 32 MB to file servers that shared a disk of 880 MiB, and killed the region server. Its region stayed offline, because no spill of 160 MiB fitted. Nothing was lost.

**Cause.** `WriteAdmission` compared the unflushed bytes with the space for spills before a write, without its size. An append of 32 MB then took 61 MiB for its log entry, and needed as much for a spill.

**Fix.** An entry of over 1 MiB is rejected with `disk_full` unless twice its size is unused by any memtable or pending append. A write is staged only if its dictionary fits too.

**Rejected.** Comparing with the host's equal share: with thousands of shards, that would reject a full row while hundreds of gigabytes are free.

**Limit.** Large writes on several shards within one report of the free space can still overdraw it together. The effect is that of disks which another program has filled.

**Test.** Both cases of `FullFileServersTest.rejectsLargeWriteWhoseLogEntryWouldLeaveNoSpaceForItsSpill` failed without the fix.
The tester's script now stops in its set-up, since the third write is rejected. A copy that continues with two rows read both after the restart.
