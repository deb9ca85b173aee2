# A late mount under running coordinators overwrote their real disks

An independent model tester found it with real processes. All processes started on empty mount points and formed a new cluster. The disks were mounted, and everything was restarted 3 s later.
No coordinator could load its data again. With a rolling restart, each renamed its real data to `zookeeper.old` and copied the empty cluster's.

**Cause.** A coordinator replaces the file `generations` by path every second, so each real disk got the ids of the accidental cluster. The intact data then counted as corrupt.
The fix of [the same trigger for file servers](file-servers-write-to-the-wrong-mount.md) had not been applied to coordinators.

**Fix.** That check is now `DirectoryIdentity`. A coordinator runs it around every write, and before every load, purge and retirement. After a failed check it leaves the quorum and is unready, until its directory returns or it restarts.
It has no lock file, so the directory's inode and creation time identify a disk that was reattached with another device number.
A coordinator also never retires data whose cluster id differs from that in `generations`.

**Cost.** Up to six `stat` calls per logged transaction, and one more read of the data before a retirement. A foreign `zookeeper` directory beside the right `generations` was replaced unattended, and now needs an operator.

**A mount between a check and its write** remained. With `strace` delaying the first system call after the check, all three real disks got the wrong `generations`, and no coordinator became ready again.
`DurableFiles.replaceFile` now checks again before its rename, also for the copy of the rights. After a later mount, the rename does not find its temporary file.
An independent model tester showed the exception, with a delayed rename: a stale temporary file on the mounted disk replaces `generations`, so that disk counts as corrupt. That window is not closed.
That costs two more `stat` calls at most per replacement, and can leave a `.tmp` file on the mounted disk. The same script now reads 1,000 of 1,000 rows, and `LateMountTest.changesNoDiskThatIsMountedBetweenCheckAndWrite` failed without the check.

**What remains.** A mount at that moment can still misdirect one write in `zookeeper`, whose files ZooKeeper opens by path. That is at worst one corrupt disk, which the fault model covers.
With a mount before each of one member's first six such writes, the ensemble restarted with its records. The same moment on several members was not run.
For an epoch file the window was a whole fsync, because ZooKeeper deletes the target of a failed rename. `GuardedPeer` now writes those files itself, as it does `generations`, and overrides their getters.
`LateMountTest.changesNoDiskThatIsMountedDuringElection` was the expected failure. That costs no further sync.
The window between a check and the opening of a new log or temporary snapshot file remains: `LateMountTest.changesNoDiskThatIsMountedAtCreationOfLogFile` is the expected failure.
A path through an open directory descriptor was rejected by reasoning: it needs `/proc`, and would not follow a disk that is reattached.

That write is the likely cause of one failure of `changesNoDiskThatIsMountedBetweenCheckAndWrite` on busy CPUs, whose first mount could start an election before its last.
Its output was not kept, and 21 runs with slow fsyncs did not repeat it. Its three mounts are now simultaneous.
An independent model tester judged that it covers fewer cases, so both of those tests also require that the records survive.

**Tests.** `LateMountTest.changesNoDiskThatIsMountedAfterTheStart` and `ForeignDirectoryTest.retiresNoDataOfAnotherCluster` failed without their checks. The tester's script now reads 1,000 of 1,000 rows.
In its rolling variant, the restarted coordinators stay unready until the last one has restarted, and all rows are read then.

**The file `policy`.** An independent model tester then found that, with TLS, a `grant` still replaced this file on the real disk. `PolicyCopies` wrote by path without the check, and now runs it around each write and before each read.
Such a coordinator confirms no change of rights. `PolicyCopiesTest.writesOnlyToDirectoryOfItsStart` failed without the check.
