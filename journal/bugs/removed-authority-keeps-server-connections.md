# A removed authority's server connections kept every right

It was a known issue, and an independent model tester showed it on real processes. 20 s after `replace-authorities finish`, a client with a copy of an old server credential still read and wrote.
Connections to the client and election ports of all three coordinators stayed open too.

## Cause

Only clients' connections were closed when their authority was removed. Servers never replaced their own connections, so a close would have failed the cluster's calls.

## Fix

Every authenticated connection is registered with its peer's certificate, and closes when no current authority covers it.

- A process retires its outbound connections when the issuer of its certificate changes, and when it stops trusting an authority. So `finish` finds none of the cluster's native connections to close, and no process keeps calling a server of the old authority.
- ZooKeeper's quorum and election sockets come from `TrackingSocketFactory`, which registers both ends after a handshake. A trust manager would miss a resumed session.
- ZooKeeper's client port registers in its authentication provider. Its close waits for the peer to read, so the connection is also marked invalid, which drops its requests.

Retiring a server's connections at every renewal was rejected by reasoning: after all certificates have expired, the first renewed server would lose the connections that keep the cluster serving.

## Cost

The coordinators' own connections have old certificates, so `finish` causes an election. A server of 0.4.0 retires nothing, so its calls in progress can fail at `finish`, as after any lost connection.
One replacement during the preload of `bench fleet` closed no native connection, and the audit of 11.9 million rows found no violation. The election's duration was not measured.

## Tests

`TlsTransportTest.closesConnectionOfServerWhoseAuthorityIsRemoved` and `leavesServerWhoseAuthorityIsRemoved` failed without the fix.
`ReconfigurationTest.replacesAuthoritiesWithoutRestart` now holds old connections to ZooKeeper. The same steps in a script left all six open on 0.4.0, and none with the fix.
