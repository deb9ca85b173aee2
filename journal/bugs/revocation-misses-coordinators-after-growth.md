# After a growth, two copies of the rights counted as a majority

The entry on [growth](../decisions/coordinator-growth.md) listed it as untried, and a model's review of the documents counted it as a bug.

**Cause.** A process counted the coordinators' copies of the policy against its own list. Until it had learned the list of five, `revoke` returned with two copies.
A reader had the same mistake, and for longer, because a process learns nothing without a quorum: two original members that had missed a revocation verified the grant.

**Fix.** Each response states the length of its coordinator's list, and a majority is counted against the longest. A retry uses the process's current list.
Reading the list before a change would have fixed only the writer.

**Cost.** One optional field, which is not stored. A process with the list of three needs all three original members until it has learned the others. The responses of 0.4.0 count as before.

**Test.** `AccessControlTest.twoOfThreeKnownCoordinatorsAreNoMajorityAfterGrowth` failed without the fix.
On real processes, a standby master was paused through a growth, and two original coordinators through a `revoke`. With only those three running, 0.4.0 passed the revoked client's `declare-lost` to its handler, and the fix did not.
