# A stale space estimate admitted rows that no replay could spill

**Found by** `FullFileServersTest.recoversAllServersOnOneAfterWritesHaveFilledDisks`, which failed once [seals waited for a sync](older-coordinators-lose-later-rows.md#two-crash-windows).
The disks filled with 3 MB of rows unflushed, and after a crash their region stayed offline.

**Causes.** The estimate of the space for spills is cached for 20 ms. A flush within that time released its memtables, but its file was not counted, so the same space was granted twice.
And `SpillSpace.getMaxMemtableBytes` divided a deficit among all servers, so a server's earlier report allowed it 2.8 MB at a capacity of 1.6 MB.

**Fix.** Closing a file's writer discards the estimate, and a deficit counts in full. The test is unchanged, and failed with either change alone.

**Cost.** On nearly full disks, a server can reject writes until the next heartbeat although another server's flush has removed the deficit.
