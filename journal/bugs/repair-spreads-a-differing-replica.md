# Repair replaced two correct replicas with copies of a wrong one

A model tester found this on real processes, while checking [the detection of differing replicas](differing-replica-is-never-replaced.md). One replica had an inverted byte under a valid page checksum. Right after the master had marked it as damaged, the other two servers were killed for 35 s.
Afterwards all three replicas had the wrong byte, `check` was clean, and the gets of that block failed.

**Cause.** A damaged replica remains a source for repair, because page checksums normally reject its bad pages. Here all pages were valid, so its copies counted as intact, and the correct replicas were deleted as surplus.

**Fix.** A replica that is marked for its block checksums rejects reads for repair. Clients can still read its other blocks.

**Cost.** While only the marked replica is available, the file gets no further copy. If the other two are lost for good, that lasts until its server restarts. Nothing was measured.

**What remains.** The mark is in memory, and only a conversion sets it. Repair still spreads a wrong replica without a mark. A fix has to verify the block checksums of a single source before the absent replicas are unlisted. It was not attempted, for lack of time to test such a change to every repair.

**Tests.** `ConversionTest#copiesNothingFromMarkedReplicaWhileCorrectOnesAreAbsent`, with the mutant `replica-invalid-content-source`. `#keepsCorrectReplicasWhileOnlyUnmarkedDifferingOneIsAvailable` is the expected failure.
