# Two processes with one name count as one

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. A second gateway started from a copied configuration, and was paused. `security revoke` succeeded, and that gateway then accepted a put of the revoked client.

**Cause.** The registry and the heartbeats are keyed by name, so one process confirms for both. Only a file server checks that its name is unused.

**Data is not affected.** On real processes, two masters and two region servers shared their names, and each was killed in turn. No row was lost.
A second file server exited while the first responded. It replaced a paused one, which then stopped serving.

**Fix.** The coordinators keep one heartbeat per identity. When a process takes a name, the registry keeps a displaced record of an earlier one that may enforce rights (`NodeRecordSet`).
A change of rights waits for it like for any other, and names it `NAME@ADDRESS`. `node list` shows every running process of a name.

A displaced record must not block changes forever. It ends in these cases:

| case | evidence |
| --- | --- |
| The process was stopped | Its port refuses a connection. Its successor probes it every 5 s, so the machine can be removed later |
| Another process has its address | That process's registration, which follows its bind. A current record gets `is_stopped` instead |
| Its machine is lost | `node declare-lost NAME@ADDRESS` |
| A reboot changed the scope of its loopback address | A registration with the same name and host name, and the same address or another boot id |
| It belongs to the original of a copied cluster | Another deployment id, [while that deployment has a quorum](moved-coordinators-hide-running-processes.md) |

**Rejected.** A check at registration, and a timeout: neither can distinguish a paused process from the lost machine of one that has moved.
`declare-lost NAME` for the displaced process: a short outage of a file server's successor would make that declare its disk lost.

**Cost.** With TLS, the replacement of a lost machine at another address needs one declaration per process before the next change of rights. Four fields in `/nodes`, and one in each identity.

**Limit.** Two gateways with the same name, loopback address and host name count as one if the first is unresponsive when the second starts, or within about 3 s of that. That equals a reboot, or a restart in a new network namespace.
`waitsForLoopbackAddressOfAnotherMachineWithEqualHostName` is its expected failure.
Two gateways of 0.2.0 with the same name and loopback address have one record, whatever their host names. That matters only if an upgrade has left both running.

**Tests.** `NodePolicyEnforcersTest`. `waitsForUnconfirmedProcessWithNameOfAnother` was an expected failure. On real processes, the tester's script passes.
So do paused duplicates of a master and a region server, moves of a region server and a file server, and a copy beside its original.

## Defects of that fix

An independent model tester found the first three on real processes. The fourth is from a model's reading of the code.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `revoke` succeeded while a gateway of 0.2.0, whose name was taken, served the grant | Its record has no `is_policy_enforcer`, so it was dropped | This version always writes the field. A record without it is displaced | `waitsForProcessOfEarlierReleaseWhoseNameIsTaken` |
| After two gateways swapped addresses, every change of rights failed | Only a refused connection showed that a process had stopped | A registration ends the other records of its address | `ignoresStoppedProcessesWhoseAddressesAreTaken` |
| The same after a gateway restarted in a new network namespace while a coordinator was paused | The predecessor's last heartbeat restored its record | Such a record returns only after two increases of the sequence number (`StaleHeartbeatFilter`). A change of rights still waits for every listed heartbeat | `ignoresStaleHeartbeatOfRestartedLoopbackGateway` |
| A loopback gateway of 0.2.0 on another machine counted as stopped | Its record has no scope, so the master probed its own machine | Only a server on a loopback address probes it | `waitsForLoopbackGatewayOfEarlierReleaseOnUnknownMachine` |

**Rejected.** Another process's heartbeat as evidence that an address is taken: it can be stale, and the earlier owner may have returned.
Ignoring a predecessor's heartbeats permanently: it may be a running duplicate (`waitsForLoopbackGatewayThatRanAfterRegistrationOfItsDuplicate`).

**Cost.** With TLS, a process of 0.2.0 whose former address cannot refuse a connection needs a declaration after the upgrade, unless a process has taken that address.
So does each process of a running original, in a copy of directories that 0.2.0 wrote last.
