# With full file servers, reads, `check` and `table drop --purge` hung

An independent model tester imported until three small disks were full. None of the three commands then returned, so the table could not be dropped to free space.

**Cause.** One threshold rejected every log's appends and new segments. A rejected append closed its segment, and read barriers had none left. The master's log stopped at the same point.

**Fix.** `LogSpace` has three thresholds: for the admission of writes, for region servers' appends, and for the master's. Admission comes first because a read
waits until the rows that it saw are durable. It counts pending bytes, and a writer probes more often as a disk fills. An empty segment needs no space, and a log holds
its appends instead of losing the segment. A log without space also leaves a segment whose entries are all released, which is how a purge frees unflushed rows.
The journal starts no relocation that would fill the disk.

**Cost.** A comparison per write request, and up to one probe per append on a nearly full disk.

**Second cause.** The thresholds were only numbers. Another program could take the space below them, and then no purge could commit.

**Second fix.** `ReservingDisk` holds up to 64 MiB in a file. A log's write that finds the disk full shortens it by the write's size and is repeated at once, so a program that keeps writing gets little of it.
Half is for admitted writes, and half for the master. Store files never use it.

**Regression.** Three reserves on one disk of 700 MiB first left it below `file-server.reserved-space`, so nothing could flush. The file no longer grows across that level.

**Second regression.** An independent model tester showed that this rule was not enough. A start below the setting grew the file until 32 MiB were free, so small journal disks and shared disks
rejected all writes, and emptied disks all flushes. The thresholds for writes and store files now count the directory's own file as free space. A start below the setting creates only an eighth of the file.

**Two more finds of that tester.** After root had filled a default ext4, the released blocks went to root's 5%, and the whole file was lost in vain. `PrivilegedSpace` now detects that: 63.5 of 64 MiB stayed.
A first attempt still reported the unusable file as space, and a simulation did not end.
A purge also left its log's last segment in place while flushes needed the space. A released segment is now compared with the space above `file-server.reserved-space`, which costs a roll per release on low disks.

**Measured.** On mounts of 128 MiB with a reserve of 16 MiB, `cat /dev/zero` filled the disks during an import. Reads, `check`, a restart of all processes and the purge worked, and 15.5 MiB of the reserve were left. With `cat` in a loop and no restart, 10.6 MiB were left.

**Cost.** 64 MiB of each disk, written after the first start. 

**Third cause.** A model's reading of the code found that the master's commit of the cluster time takes a page every 5 s, which exhausts the default reserve in about 20 hours by calculation.

**Third fix.** Once only the master's half of the reserve is left, the master stores the time only at a step or together with another commit. So no stored row is newer than the stored time by more than before.

**Cost.** A new master counts the time since the last commit as a downtime.

**Failed attempt.** Without commits below the last threshold too, `check` did not name the full disks, because it waits for a stalled commit.

**Fourth cause and fix.** The size of root's blocks is visible only while the disk has free space, so a server that restarted on a disk that root had filled still gave up its file. The file's first page now stores that size. Each start still releases about 260 KiB to detect the state.

**What remains.** Admitted writes beyond half of the reserve wait for space, and so do reads of their rows. The purge still works.

**Fifth cause.** After root had filled its own blocks too, the reserve file was kept, but no purge could use it.

**Fifth fix.** In that state the server reports space for the metadata log alone, and the journal's next file is the renamed reserve file, which it overwrites in place like a recycled one.
That file is not closed for its age until the disk has free space. The rename is refused while the reserve is being refilled, whose open handle would overwrite the journal. No stored format changes.

**Cost.** Deleted bytes stay in that journal file beyond 5 minutes. Only `file-server.journal-file-size` of it is used, and the reserve must be written anew once there is space.

**Measured.** On three ext4 images whose privileged blocks were filled, the purge succeeded, and stayed committed after a kill of all processes. Before, it timed out.

**What remains of it.** A start never appends to an existing journal file, so the blocks serve one incarnation. `purgesAgainAfterRestartOnDisksWhosePrivilegedBlocksRootHasFilled` is its expected failure.

**Not bugs.** On a shared disk, the other directories' files count as used space, as they do for `df`. No threshold applies while `df` shows more than it.
The limit on unflushed rows excludes the reserve file because large spills cannot use that file.

**Tests.** `FullFileServersTest` failed before the first fix. `keepsReserveForPurgeDuringLongPeriodWithoutFreeSpace` and `keepsReserveAfterRestartWhileReleasedBlocksAreOnlyForRoot` failed before theirs. `purgesAfterRootHasFilledPrivilegedBlocks` was the expected failure before the fifth.
