# A gateway was ready before it had read the rights

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. A gateway with TLS started while cut off from the coordinators. `/health/ready` returned 200, and it rejected every call.

**Cause.** Its readiness depended only on its bound port.

**Fix.** It also requires the rights, and one response from the cluster, without which no call can succeed either. A later outage does not make it unready.

**Test.** `GatewayMembershipTest.isUnreadyUntilItHasReadRights`.
