# A gateway of 0.1.0 that an upgrade has missed ignores a revocation

[Servers now refuse such a gateway](../decisions/rights-in-the-servers.md). This entry describes the state before that. An independent model tester left a TLS gateway of 0.1.0 running through an upgrade, against the changelog's first step.
`security revoke` succeeded, and 10 s later the revoked client deleted a table's rows through that gateway, in 2 of 2 runs. With a gateway of 0.2.0, `revoke` fails and names it.

**Cause.** The new coordinators reject the gateway's sessions, so it keeps its last grants. It calls the servers as a client with a server's credential, and 0.1.0 wrote no record for which `revoke` could wait.

**No fix was coded.** Two were considered.

- Rejecting table calls that have a server's credential and no cluster id. A released client with that credential sends the same calls, and the manuals of both releases give it every right.
- Failing `revoke` while such a caller is connected. An idle gateway need not be connected, so that only narrows the hole.

**Test.** `OldGatewayTest` is expected to fail. It sends such a call, and runs no code of 0.1.0.
