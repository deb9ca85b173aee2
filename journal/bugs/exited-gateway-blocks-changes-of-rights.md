# A gateway that had exited blocked changes of rights

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. `security grant` failed after 22 s, and named a gateway that no longer ran.

| trigger | cause | fix | test in `NodePolicyEnforcersTest` |
| --- | --- | --- | --- |
| SIGTERM, and a successor at another address within 3 s | The deregistered record was deleted, and its last heartbeat recreated it | A displaced record stays as a tombstone until all coordinators respond without its heartbeat | `ignoresDeregisteredGatewayWhoseSuccessorHasAnotherAddress` |
| A region server bound a killed gateway's port | Only gateways knew their boot and network namespace, so it counted as another machine | A server's registration compares its own RPC socket with the gateways' | `ignoresGatewayWhoseAddressServerBindsOnlyOnSameMachine` |

**Cost.** Tombstones accumulate in `/nodes` while a coordinator is down, within the limit of 1,000 down processes.

**Limit.** A killed gateway whose port becomes a ZooKeeper or HTTP port still needs `node declare-lost`.

## A delayed heartbeat

This case is open. A master or region server that is paused while the gateway stops forwards its buffered heartbeats after the tombstone's removal, and they recreate the record. An independent model tester showed it with a pause of about 8 s.
`ignoresDeregisteredGatewayWhoseHeartbeatIsForwardedLate` is its expected failure. No fix was attempted: ignoring the first heartbeats of a process without a record could hide a running gateway from a revocation.
