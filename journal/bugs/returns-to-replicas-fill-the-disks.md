# After the loss of two of ten file servers, repair filled the disks and stalled

An independent model tester declared two of ten file servers lost, while the others were 53% full of 6 + 3 shards. In 130 s, at most one of 25 files was repaired, and most disks fell from 75 MiB of free space to 5 to 20 MiB for good.

**Cause.** With eight failure domains, every file returned to replicas, which take twice the space. Repair started 24 returns at once, and tested only whether a disk was low at that moment.
They failed on full disks. A degraded file keeps its unlisted replicas, and each attempt drew other targets, so the leftovers accumulated.

**Fix.**

- With seven or eight domains, the targets compute 4 + 3 shards directly from the old ones (`BuildRequest.source_layout`). The record's format is unchanged. Each source is first compared with its checksum, because the new shards would agree with each other on a wrong source.
- `LayoutTargets` chooses a server only if its running builds and the new one leave a margin. A reservation ends only after a new status has arrived.
- A server that holds the shard or replica from a failed attempt is chosen again.

| rejected by reasoning | reason |
| --- | --- |
| Return a few files to replicas, and code each again | A file then needs three disks with its full length, and two waits of 32 s. That does not fit when the disks are 70% full |
| Remove the leftovers of a degraded file | They can be its only complete copy |

**Wrong guess.** Admission of the new layouts alone did not keep the disks free. A file without space fell back to the rebuild of single shards, which had no admission. It now has one, unless the file survives no further loss.

**Cost.** The tester's case finished in 73 s, in one run on a busy machine. Free space fell to 11 MiB, with 8 MiB reserved, while the old shards waited for their removal.
A change of code reads the file about four times over the network, and more if it lacks data shards. A file server of 0.4.0 fails such a build, but a rolling upgrade restarts file servers before masters.

**Tests.** `ShrunkClusterTest#convergesAboveReservedSpace` uses disks that are up to 70% full. `#keepsSpaceFreeIfReplicasDoNotFit`, `#reusesShardsOfFailedAttempts` and `#computesNoShardFromSourceThatDiffersFromItsChecksum` cover the other rules.
