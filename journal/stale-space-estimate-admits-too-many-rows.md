# A stale space estimate admitted rows that no replay could spill

**Found by** `FullFileServersTest.recoversAllServersOnOneAfterWritesHaveFilledDisks`, which failed once [seals waited for a sync](older-coordinators-lose-later-rows.md#two-crash-windows).
The disks filled with 3 MB of rows unflushed, and after a crash their region stayed offline.

**Cause.** The estimate of the space for spills is cached for 20 ms. A flush within that time released its memtables, but its file was not counted, so the same space was granted twice.

**Fix.** Closing a file's writer discards the estimate. That test failed without it, and is unchanged.

**Wrong guess.** `SpillSpace.getMaxMemtableBytes` divides a deficit among all servers, so a stale report can allow more than the capacity until the next heartbeat.
Counting the deficit in full did not make the test pass, and was not kept.
