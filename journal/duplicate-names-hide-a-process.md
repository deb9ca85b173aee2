# Two processes with one name count as one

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
| Its machine is lost | `node declare-lost NAME@ADDRESS` |
| A reboot changed the scope of its loopback address | A registration with the same name and host name, and the same address or another boot id |
| It belongs to the original of a copied cluster | Another deployment id |

**Rejected.** A check at registration, and a timeout: neither can distinguish a paused process from the lost machine of one that has moved.
`declare-lost NAME` for the displaced process: a short outage of a file server's successor would make that declare its disk lost.

**Cost.** With TLS, the replacement of a lost machine at another address needs one declaration per process before the next change of rights. Three fields in `/nodes`, and one in each identity.

**Limit.** Two gateways with the same name, loopback address and host name count as one if the first is already unresponsive when the second starts. That equals a reboot, or a restart in a new network namespace.
`waitsForLoopbackAddressOfAnotherMachineWithEqualHostName` is its expected failure.

**Tests.** `NodePolicyEnforcersTest`. `waitsForUnconfirmedProcessWithNameOfAnother` was an expected failure. On real processes, the tester's script passes.
So do paused duplicates of a master and a region server, moves of a region server and a file server, and a copy beside its original.
