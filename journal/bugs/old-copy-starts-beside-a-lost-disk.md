# A file server started on an old copy although another disk was lost

A model's review of the documented limits found that a server which saw a lower disk epoch on its own disk started anyway. Empty directories and earlier disks were [refused](file-servers-return-to-old-disks-unchecked.md) in the same situation.
The start overwrote the identity, and the server took new writes on the copy. Its last disk, with the only replica of some writes, then could not return without a second loss.

**Cause.** `Registration` listed as lost only the disks for which one directory was current. An old copy is current for none, so `PartialLossCheck` never ran.

**Fix.** A start whose identities are current for no disk takes the same check as empty directories. It is refused if a log segment would have two lost disks, until the operator declares the server lost.

**Cost.** Such a start reads the catalog. If two disks that ignore fsync lose an epoch in one power loss, the second server stays down until it is declared lost.

**Not changed.** The check still ignores store files. The loss of their replicas gives an error and no wrong answer, and a refusal would save no byte.

**What remains.** A copy from within the last disk epoch, under 2 s, passes as current. Beside a second lost disk, the writes that only those two had are lost without an error. Two faults in one replica set are beyond the fault model.

**Tests.** `WrongStartTest#refusesOldCopyBesideAnotherLostDisk`. `#keepsAppendsIfCopyWithinLastDiskEpochStartsBesideEmptyDisk` is the expected failure.
