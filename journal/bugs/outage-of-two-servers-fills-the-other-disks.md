# An outage of two file servers filled the other disks

A model tester killed two of eight file servers whose disks were half full of 4 + 3 shards, and declared neither lost. The free space of the others fell from about 55 MiB to 7 to 15 MiB, and a later import hung. On 0.4.0 it stayed at 55 MiB, and the import finished. Two of ten servers, with fuller disks and 6 + 3 shards, had the same effect. It was a regression of [the repair without a declaration](shard-repair-stops-with-two-dead-servers.md), and was never released.

**Cause.** After a minute, unreachable servers counted as gone. Files then took a larger layout on fewer disks, until only a small multiple of `file-server.reserved-space` was left.

**Fix.** While the cluster has as many member domains as a file has shards, the file does not return to replicas, and it takes the narrower code only on targets that keep a quarter of their space free. A decommission or a declaration lifts both limits.

Files that are close to their last redundancy [later got exceptions](undeclared-outage-leaves-files-without-redundancy.md).

**Rejected.** A larger multiple of the reserved space: it is negligible on a large disk.

**Cost.** During such an outage, files that exceed these limits stay under-replicated until the servers return or are declared lost, as in 0.4.0. Two cases of `ShrunkClusterTest#convergesAboveReservedSpace` required dead servers to make repair fill the disks. They now declare the loss, and two new cases have dead servers and emptier disks.

**Tests.** `ShrunkClusterTest#keepsFreeSpaceUntilDeadServersAreDeclaredLost` and `#returnsToReplicasOnlyAfterDeadServersAreDeclaredLost`. Both fail without the fix.
