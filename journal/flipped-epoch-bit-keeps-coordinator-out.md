# One flipped bit in `acceptedEpoch` keeps a coordinator out of the quorum

**Found by** an independent model tester. The member was in no quorum after 60 s.

**Cause.** ZooKeeper's file is a decimal number without a checksum, and a member follows no leader of a lower epoch.

**Fix.** If a majority of the ensemble has served for 9 s in an epoch below the accepted one, the member retires its data, and copies the leader's.
The delay exceeds the age of any peer's status, so an election in progress does not count.

**Rejected.** A checksum in a second file would add syncs to every election, and would not cover existing directories.

**Remains.** `currentEpoch` has no checksum either. A value that is too high is detected only if it exceeds `acceptedEpoch`, to which it is equal except during a join.

**Test.** `CoordinatorDiskFaultTest#replacesDataWhoseAcceptedEpochIsTooHigh`.
