# A file server started on an old copy although another disk was lost

A model's review of the documented limits found that a server which saw a lower disk epoch on its own disk started anyway. Empty directories and earlier disks were [refused](file-servers-return-to-old-disks-unchecked.md) in the same situation.
The start overwrote the identity, and the server took new writes on the copy. Its last disk, with the only replica of some writes, then could not return without a second loss.

**Cause.** `Registration` listed as lost only the disks for which one directory was current. An old copy is current for none, so `PartialLossCheck` never ran.

**Fix.** A start whose identities are current for no disk takes the same check as empty directories. It is refused if a log segment would have two lost disks, until the operator declares the server lost.

**Cost.** Such a start reads the catalog. If two disks that ignore fsync lose an epoch in one power loss, the second server stays down until it is declared lost.

**Not changed.** The check still ignores store files. The loss of their replicas gives an error and no wrong answer, and a refusal would save no byte.

**What remains.** A copy from within the last disk epoch, under 2 s, passes as current. Beside a second lost disk, the writes that only those two had are lost without an error. Two faults in one replica set are beyond the fault model.

**Why no rule can prevent that loss.** Let A, B and C hold a segment, and let C lack its last append. Take two histories, each ending in a power loss after which B's disk is empty.
In the first, the append reached no disk, and was not acknowledged. In the second, A and B acknowledged it, and A's disk was then rolled back to just before it.
The disks of A and C and the coordinators' records are equal in both. The first is within the fault model, so the segment must be sealed without the append, and in the second no copy of it exists.
Only a third durable write before each acknowledgement would separate them, on C or on the coordinators. One slow replica, or a lost quorum, would then stop writes.

**Tests.** `WrongStartTest#refusesOldCopyBesideAnotherLostDisk`. `#keepsAppendsIfCopyWithinLastDiskEpochStartsBesideEmptyDisk` is the expected failure.
