# File servers mixed their disks with the mount points beneath them

A model's reading of the code found three cases. Each was shown with three real file servers.

| trigger | effect |
| --- | --- |
| The servers start on their mount points, and the disks are mounted afterwards | They stayed ready and overwrote the disks' identities. No master became active again |
| The disks are unmounted lazily under running servers | They created a reserve file in each mount point. Until the next probe, a journal file or a replica could follow |
| The servers restart on their mount points while the master runs | The logs moved there and acknowledged writes. After the mounts, no master became active |

**Cause.** `LocalDisk` resolved its path for each call, and the probe noticed only a missing or older file. A start on empty directories was never refused, because it is reversible. That holds only until two such servers acknowledge an append.

**Fix.** Each call by path checks that the path still names the locked directory, by its device and inode, or by the inode and time of its file `lock` if the device number has changed.
`PartialLossCheck` also refuses a start on empty directories that would give an open log segment its second lost disk, unless the server was declared lost.

**Cost.** One or two `stat` calls per call by path. A start on a replaced disk reads the catalog. The replacement of a second disk before the first is repaired can need `node declare-lost`.

**What remains.** One empty mount point looks like a replaced disk, which a server must refill unattended. The two other replicas cover it.

**Tests.** `LocalDiskTest.failsCallsWhilePathNamesAnotherDirectory` and `WrongStartTest.acknowledgesNoAppendOnEmptyMountPoints` failed before the fix.
Three tests that start several empty disks now declare their servers lost first, with unchanged assertions.
