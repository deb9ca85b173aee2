# Repair replaced two correct replicas with copies of a wrong one

A model tester found this on real processes, while checking [the detection of differing replicas](differing-replica-is-never-replaced.md). One replica had an inverted byte under a valid page checksum. Right after the master had marked it as damaged, the other two servers were killed for 35 s.
Afterwards all three replicas had the wrong byte, `check` was clean, and the gets of that block failed.

**Cause.** A damaged replica remains a source for repair, because page checksums normally reject its bad pages. Here all pages were valid, so its copies counted as intact, and the correct replicas were deleted as surplus.

**First fix.** A replica that is marked for its block checksums rejects reads for repair. Clients can still read its other blocks. Only a conversion set that mark, so repair still spread an unmarked replica.

**Second fix.** A replica that may be right is unlisted only after its replacement has passed the checksums in its content (`ReplicaVerifier`). If no replica passes, the absent ones stay listed, and win when they return.
The file servers scan their own replicas, for store files and log segments alike.

The same mistake was in the conversion. If two replicas rejected its reads, all shards came from the wrong one and satisfied the parity equations. So it now verifies all replicas first.

**Rejected by reasoning.** Verifying through the master, as the first version did, would limit all repair to one network link. Rejecting a copy that fails its checksums would never repair or drain a file whose replicas are all wrong, or that its writer left incomplete.

A backup had it too, as a simulation showed: it copied the wrong replica, and the restored table could not read that block. The first fix had a file server scan its replica beforehand, which [failed backups beside a slow disk](one-slow-disk-fails-backups.md). The copying process now verifies the chunks.

**A trap.** The scanner rejected every restored file in which zeros replace a packed store file. A block's checksum may start with zeros too, so it now tries each of the five possible starts.

**Cost.** A target reads each copy back once, and a conversion reads the three replicas once more, from local disks and unthrottled. While only a marked replica is available, the file gets no further copy. If the other two are lost for good, that lasts until its server restarts. No rate was measured.

**On real processes.** With one unmarked wrong replica and the other two servers killed for 35 s, 46 of 28,804 gets failed afterwards before the fix. With it, `check` warned during the outage, three right replicas remained, and none of 20,397 gets failed.
Another model tester showed that decommissioning the other two servers in turn had the same effect, also in 0.4.0: 4 of 16 files lost their last right replica. With the fix, all 16 had three.
After a backup and restore of a file with two wrong replicas, 31 of 16,502 gets failed before the fix, and none of 28,113 with it.

**Tests.** In `ConversionTest`, `#keepsCorrectReplicasWhileOnlyUnmarkedDifferingOneIsAvailable` was the expected failure. `#replacesNoReplicaWithCopyOfDifferingOne`, `#convertsNoDifferingReplicaWhileOthersRejectReadsForRepair` and `#drainsServerAlthoughNoReplicaPassesItsChecksums` cover the other triggers. `DifferingReplicaTest#backsUpCorrectReplica` covers backups. The mutants are `replica-*`.

## What remains

A copy on a file server of 0.4.0 cannot be verified, and counts as right.
