# A gateway counted as stopped once another machine had its address

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

**Found by** an independent model tester. A gateway was cut off, and a second started on another machine with the same `server.address`: a host name that had moved, or a container's private address.
`security revoke` succeeded, and the first gateway then stored a put of the revoked client.

**Cause.** The [earlier fix](duplicate-names-hide-a-process.md) took equal address strings for one socket, unless they were loopback addresses.
The probe had the same flaw: it resolved the host name anew, so a refusal could come from the second machine.

**Fix.** A gateway's identity has its bound IP address, its boot and network namespace, and its host name (`GatewaySocket`). Its record ends in these cases:

| case | evidence |
| --- | --- |
| Another gateway has bound its port | The same bound address, boot and namespace |
| It restarted on its host, also after a reboot or in a new namespace | The same name, address and host name |
| SIGTERM stopped it | It deregisters after closing its clients. A random registration id keeps that from ending the record of a successor |
| It was killed | Both its address and its bound address refuse a connection, and no other machine has since registered with either |

**Rejected.** The identity without a deregistration: every ordinary replacement of a container would block changes of rights.

**Cost.** A killed gateway whose successor has its address and another host name needs `node declare-lost`. So does one whose deregistration failed, which delays its exit by up to 2 s.
One field in the identity and two in `/nodes`.

## Limits

- A refusal from another machine at the gateway's IP address still counts, unless a gateway of this cluster has registered there later. `waitsForGatewayWhosePrivateAddressIsClosedPortOfAnotherMachine` is its expected failure.
  Ignoring every refusal would block changes of rights after each crash of a gateway.
- Two gateways with the same name, address and host name count as one, as they did on a loopback address.
- Other roles advertise their addresses, and an equal one still counts as the same socket.

**Tests.** `NodePolicyEnforcersTest`: `waitsForGatewayWhoseAddressIsReusedOnAnotherMachine` and `waitsForGatewayWhoseHostNameResolvesToClosedPortOfAnotherMachine`. The three tests after them cover restarts.
