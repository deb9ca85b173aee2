# Repair overwrote both correct replicas after transient read errors

A model tester found this on real processes, as a remaining trigger of [the spread of a differing replica](repair-spreads-a-differing-replica.md). One of three replicas had an inverted byte under a valid page checksum, and the other two disks returned I/O errors for 1.8 s. Within 30 s all three had the wrong byte, and 39 of 10,918 gets failed.

**Cause.** A read error marks a replica as damaged. Repair replaced it in place, and verified the copy only afterwards, before it unlisted other servers.

**Fix.** The target scans the temporary copy before it replaces a damaged replica. If the copy fails, the target builds another, in which each page that the old replica can still read takes precedence. A disk error in such a read fails the repair, which is repeated later. In a log's recovery, that page comes from the source instead.

**Rejected by reasoning.** Refusing every copy that fails would never repair a corrupt page of a file that no replica passes, such as one that its writer left incomplete.

**Cost.** One more local read for each replaced replica, and a second transfer after a mismatch. Neither was measured.

**On real processes.** After 1.4 s of errors, all three replicas ended with the right byte, and none of 15,372 gets failed.

**Tests.** `ConversionTest#overwritesNoCorrectReplicaAfterTransientReadErrors` and `#repairsCorruptPageAlthoughNoReplicaPassesItsChecksums`. The mutant is `replica-replacement-is-verified`.
