# A root program that kept writing took the whole reserve, and purges hung

A model tester found this gap in [the fix for root's blocks](full-file-servers-stop-reads-and-purge.md) on ext4 images. The owner of the privileged blocks filled the disks, and repeated its write every 10 ms. The reserve files of 8 MiB shrank to nothing without becoming journal files, and a purge timed out. Release 0.4.0 fails too.

**Cause.** The evidence that only root can use released blocks is that they stay free. Each load of the reserve required that evidence again, and root had taken the blocks meanwhile. So the loan was refused, and the next write released more.

**Fix.** The state lasts until the disk has free space, or root uses fewer of its blocks than the reserve holds.

**Cost.** One more query of the free space for each load in that state. It was not measured.

**What remains.** A program that takes each block before the server observes 256 KiB of them leaves no evidence. Treating repeated failures as evidence was rejected by reasoning: a server that itself runs as root would lose the use of its reserve after a short race.

**Tests.** `ReservingDiskTest#lendsReserveAfterRootHasTakenReleasedBlocks` failed before the fix. `#lendsReserveWhileRootTakesEachReleasedBlockAtOnce` is the expected failure.
