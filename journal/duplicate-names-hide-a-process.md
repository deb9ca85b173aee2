# Two processes with one name count as one

**Found by** an independent model tester. A second gateway started from a copied configuration, and was paused. `security revoke` succeeded, and that gateway then accepted a put of the revoked client.

**Cause.** The registry and the heartbeats are keyed by name, so one process confirms for both. Only a file server checks that its name is unused.

**Data is not affected.** On real processes, two masters and two region servers shared their names, and each was killed in turn. No row was lost.
A second file server exited while the first responded. It replaced a paused one, which then stopped serving.

**Open.** No fix was built. A check at registration does not suffice, because the duplicate's heartbeats overwrite the record that it would compare.
It also cannot tell a paused process from the lost machine of one that has moved. A fix needs records and heartbeats keyed by name and address.

**Test.** `NodePolicyEnforcersTest#waitsForUnconfirmedProcessWithNameOfAnother`, an expected failure.
