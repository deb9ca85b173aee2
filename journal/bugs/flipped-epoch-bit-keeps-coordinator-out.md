# One flipped bit in `acceptedEpoch` keeps a coordinator out of the quorum

**Found by** an independent model tester. The member was in no quorum after 60 s.

**Cause.** ZooKeeper's file is a decimal number without a checksum, and a member follows no leader of a lower epoch.

**Fix.** If a majority of the ensemble has served for 9 s in an epoch below the accepted one, the member retires its data, and copies the leader's.
The delay exceeds the age of any peer's status, so an election in progress does not count.

**Rejected.** A checksum in a second file would add syncs to every election, and would not cover existing directories.

**`currentEpoch` has no checksum either**, as a model-written review noted. ZooKeeper rejects only a value above `acceptedEpoch`, which is ahead after an interrupted election.
In a test, such a member won the election with an old log, and a committed record was lost. So a second file is worth its two syncs per election here:
`CurrentEpochBound` stores the value before ZooKeeper does, and a higher one counts as corruption. A directory of 0.2.0 gets the file at its first election.

**Tests.** `CoordinatorDiskFaultTest#replacesDataWhoseAcceptedEpochIsTooHigh` and `#electsNoMemberWhoseCurrentEpochIsTooHigh`.
