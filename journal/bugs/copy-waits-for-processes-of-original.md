# A copy of a cluster waited for the original's processes

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. In a copy that ran without a gateway, every `grant` failed and named the original's gateway.

**Cause.** A registration ended only the displaced records of another deployment id. A current one remained, and its probe reached the original.

**Fix.** A change of rights ignores them while the original has a quorum. They stay in `node list`. The first fix marked them as stopped, which [was unsound](moved-coordinators-hide-running-processes.md).

**Test.** `NodePolicyEnforcersTest.ignoresProcessOfOriginalThatCopyOfClusterLacks`.

## Limit

The records of 0.2.0 have no deployment id, so a copy of such a cluster still waits for the original's processes. `ignoresProcessOfOriginalThatEarlierReleaseRecorded` is its expected failure.
