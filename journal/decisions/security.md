# Mutual TLS and rights

## Two authorities

ZooKeeper admits any peer that its trust store accepts. With one authority, keeping clients out would
take ACLs on every znode, and the quorum and election ports have no ACLs. So servers and clients have
separate authorities, and ZooKeeper trusts only the first. "Is this peer a server?" is then a signature
check once per connection, and no name in a certificate can make a client a server.

## Rights in the cluster, not in the certificate

| option | withdrawal | cost |
| --- | --- | --- |
| Rights in a certificate extension | Needs a revocation list on every server, and a new certificate for each change | The list needs the same distribution as a policy |
| A policy file on each machine | An operator copies it everywhere | Machines disagree silently |
| **One record in ZooKeeper, read every second** | One command, which reaches open connections | One barrier transaction per process and second |

A check is a clock read and a few hash lookups per request, and a request is a whole batch. Server
connections and plaintext clusters have a guard that does nothing. The simulation has its own
transport, and is unaffected. A lease on the policy would bound withdrawal during a partition too, but
would stop all reads and writes whenever the coordinators are down, so the last copy stays in force.

Two gaps showed up in the design. `DropTable` named its table only by id, so it now carries the name on
which the right is checked, and the master ignores a mismatch. And `read` on `'*'` would have reached
the metadata table through the gateway, which calls with a server credential.

## Definite handshake errors

In TLS 1.3 the client's handshake ends before the server has checked the client's certificate. Requests
sent at that point would have an unknown outcome if the connection is reset. So the client waits for
the server's preamble, which costs one round trip per connection.

ZooKeeper's client reports a rejected certificate as a lost connection, and the process would retry
forever. A starting server therefore also calls the coordinators' RPC ports, and exits with the cause
if a majority rejects it: after 1 to 2 s, with no credential or with another cluster's.

The first handshake of a JVM outlasted the 500 ms for which a ZooKeeper session may connect: one
cluster start logged 36 failed handshakes. The first session now has 3 s, and the next start logged none.

## Cost

`bench local -- --rate 30000 --vehicles 60000 --duration 30s`, with 12 servers and the clients on 10
CPUs, in three alternating rounds. Other work kept the machine's load average near 100 on 32 cores, so
the absolute figures are high, and the latencies say little. No run had a violation.

| transport | server CPU, µs per row | client CPU, µs per row | write p99, ms | cluster start, s | server memory, GiB |
| --- | --- | --- | --- | --- | --- |
| plaintext | 117.8, 114.8, 118.9 | 32.5, 27.4, 31.7 | 86, 94, 71 | 4.6, 5.1, 5.0 | 4.2, 4.3, 4.0 |
| TLS, BoringSSL (netty-tcnative) | 134.0, 129.3, 123.8 | 34.1, 31.1, 31.9 | 95, 66, 57 | 10.1, 10.7, 8.4 | 4.7, 4.8, 4.7 |
| TLS, JDK | 138.0, 133.1, 102.3 | 33.3, 34.9, 26.8 | 139, 130, 2,928 | 12.9, 11.2, 14.1 | 4.6, 4.7, 4.8 |

TLS costs the servers about 10% more CPU per row, and doubles the start time. The third JDK run fell
behind and caught up at 32,400 rows/s, probably in larger batches, so its CPU figure is not comparable.
The cause of that stall was not found. In the other two rounds BoringSSL used 3% less CPU than the JDK,
which is within the spread between rounds. It started faster and had the lower p99 in all three.

Servers and the command use BoringSSL, which ZooKeeper's dependencies put on the class path. The client
library does not depend on it, and uses it only if the application has it. ZooKeeper's ports and the
HTTP port use the JDK. `-Dio.netty.handler.ssl.noOpenSsl=true` selects the JDK everywhere.
