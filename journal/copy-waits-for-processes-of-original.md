# A copy of a cluster waited for the original's processes

**Found by** an independent model tester. In a copy that ran without a gateway, every `grant` failed and named the original's gateway.

**Cause.** A registration ended only the displaced records of another deployment id. A current one remained, and its probe reached the original.

**Fix.** A registration marks those as stopped too. They stay in `node list`, and a heartbeat or registration in the copy makes them count again.

**Test.** `NodePolicyEnforcersTest.ignoresProcessOfOriginalThatCopyOfClusterLacks`.
