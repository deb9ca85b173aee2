# Running processes counted as stopped after the coordinators had moved

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. All coordinators restarted at a new IP address, and the other processes kept the old list. `security revoke` succeeded, and the client could still write.

**Cause.** Such a move changes the deployment id, as a copy does. A registration [ended every record of another id](copy-waits-for-processes-of-original.md).

**Fix.** A registration no longer does that. A change of rights asks the masters and region servers of another id to read `/deployment` from their coordinators (`ReadDeployment`).
If one returns that id, the original has its own quorum, and this change ignores its processes. Nothing is stored.

**Cost.** One internal call. While no master or region server of the original responds with its id, a copy needs `node declare-lost` for each of the original's processes whose port does not refuse a connection.

**Tests.** `NodePolicyEnforcersTest.waitsForProcessesThatRegisteredBeforeMoveOfCoordinators`. The two tests of a copy now run the original's master.
