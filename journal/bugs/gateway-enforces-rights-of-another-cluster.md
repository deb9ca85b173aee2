# A gateway served one cluster under the rights of another

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. The gateway of a copied cluster had the copy's `coordinators` and the original's `gateway.seeds`.
It stored a put in the original for a client that had no right there, and confirmed the original's changes of rights with the copy's version.

**Cause.** It took its cluster id from the seeds and its rights from the coordinators, and never compared them.

**Fix.** With TLS, every call and forwarded heartbeat carries the id that the gateway's registration read from the coordinators (`DeploymentTransport`). It sends none before that.
Another cluster rejects them, and the gateway stays unready with that reason.

**Cost.** A gateway that has reached no coordinator since its start is `down` or absent in `node list`, like any other role.

**Test.** `GatewayMembershipTest.sendsNoCallToSeedsOfAnotherCluster`.
