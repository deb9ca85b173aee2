# A revocation ignored a duplicate gateway whose refresh had failed

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. A gateway was cut off from the coordinators only, and a second one started with its name, address and host name. `node list` showed both as live. `security revoke` succeeded, and the first then stored a put of that client.

**Cause.** [An earlier fix](return-to-copy-hides-a-gateway.md) removed the policy version from the heartbeats after a failed refresh. The registry takes that field's presence to mean that the sender enforces a policy, so the heartbeats no longer restored the record that the second registration had deleted.

**Fix.** After a failed refresh, a process that has read a policy reports version -1. That confirms no change, not even version 0 of a cluster without a stored policy.

**Cost.** `policy_version` is an `int64` instead of a `uint64`, with the same encoding.

**Tests.** `AccessControlTest.reportsUnknownVersionWhileRefreshFails` fails without the fix. `NodePolicyEnforcersTest.waitsForDuplicateGatewayWhoseRefreshFails` covers the field's readers.
