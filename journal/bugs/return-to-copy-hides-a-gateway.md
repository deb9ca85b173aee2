# A revocation ignored a gateway after a return to a copy

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. The servers returned to a copy of their directories while a gateway ran and was cut off. `security revoke` succeeded, and the gateway then stored a put of that client.

| cause | fix | test |
| --- | --- | --- |
| The copy had the deregistration of the gateway's previous process | The first coordinator to register after all were stopped clears the deregistrations, so those gateways are probed | `NodePolicyEnforcersTest.trustsDeregistrationUntilAllCoordinatorsRestartAtOnce` |
| The gateway's forwarded heartbeats had a policy version that the revocation reused | A process reports [version -1](failed-refresh-hides-a-duplicate-gateway.md) after a failed refresh | `AccessControlTest.reportsUnknownVersionWhileRefreshFails` |

**Rejected.** A probe of every deregistered gateway: each replacement of a container would block changes of rights.

**Cost.** A restart of all coordinators at once cannot be distinguished from a return to a copy. After it, a gateway that SIGTERM had stopped counts like a killed one, and may need `node declare-lost`.
A coordinator registers up to 1 s later if another is unresponsive. One field in `/nodes`.

## Limits

- No change waits for a cut-off gateway that the copy lacks, or records as lost or replaced. `waitsForGatewayThatRestoredRegistryLacks` is its expected failure.
  A fix needs a lease on the rights, which would stop gateways during an outage of the coordinators, or the policy's identity in every request. Neither was attempted.
- A gateway reports its version until its refresh fails, which takes `security.rights-refresh-interval` and the read's 5 s of retries.
- A coordinator is ready before it has registered, so restarts in quick succession can clear the deregistrations although one coordinator always runs. An independent model tester showed that with the third coordinator down.
  `trustsDeregistrationWhileUnregisteredCoordinatorRuns` is its expected failure. No fix was attempted: coordinators that run unregistered are also the state after a return to a copy.
