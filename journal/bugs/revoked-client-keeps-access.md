# A revoked client kept its access through a paused or cut-off process

Superseded: [the servers now enforce a gateway's rights](../decisions/rights-in-the-servers.md), and the tracking of processes that this entry describes is deleted.

An independent model tester paused a gateway during `security revoke`, which succeeded. The revoked client then emptied a table through it. The manual had the case of a partition as a caveat.

**Cause.** The command stored the change and slept for 1.5 s.

**Fix.** Each process reports in its heartbeat the version of the rights that it enforces, and a coordinator only once its copy is durable. A failed write of that copy is repeated.
The command succeeds when every registered process reports the new version, is declared lost, or has no heartbeat and refuses connections. Otherwise it fails, and names the processes.

- Masters record a new process up to a second late, so a process registers itself before its first read.
- A gateway binds its port after its start. It reads the rights only then, because a refused connection counts as a stopped process.
- A repeated `revoke` finds no grant. It waits for the present version before it says so.

Grants that expire without the coordinators were rejected: reads and writes must continue without a quorum.

**Cost.** While a machine is unreachable and not declared lost, `grant` and `revoke` take 21 s and fail, although they apply everywhere else.

**What remains.** A cut-off process cannot be made to deny. A firewall that resets connections makes a process without heartbeats look stopped.

**Test.** `SecureClusterTest.revocationFailsWhileAGatewayIsPaused` failed without the fix. That class had polled after each change of rights, which hid the bug, and now asserts at once.
`NodePolicyEnforcersTest` has the cases with the default timeouts.

**A gap.** A second model tester paused a gateway on another machine's loopback address. The server probed its own loopback, and took the refusal for a stopped process.
A process now registers the boot and network namespace of a loopback address, and only a process that shares them probes it.
`refusedConnectionProvesNothingAboutLoopbackAddressOfAnotherMachine` failed without that.

**Retries of a gateway.** A third model tester read that a gateway checked a call's rights once, and then retried it with its own credential for up to 2 minutes.
`CallAuthorization` now repeats the check before each attempt, through the client's `AttemptGuard`. An attempt that was sent before the revocation may still apply.
`GatewayRevocationTest` failed without that.
It now accepts an unknown outcome, which an outstanding attempt requires. An independent model tester showed with a mutant that this made it less strict.
`AttemptGuardTest` requires the exact outcome of both cases for each kind of call, and fails with that mutant.

**Equal default names.** Gateways on one machine have different ports, and so different names. Those on the same loopback address of different machines had one name,
one record and one heartbeat. With TLS, the default name of such a gateway now ends in `@HOSTNAME`. This was found by reading, and not run on two machines.
`ServerConfigurationTest.defaultNameOfSecureLoopbackGatewayHasItsHostName` failed without it. **Cost:** the record of the former name must be declared lost once.
Processes that are given one name, or whose machines have one host name, still confirm for each other.
