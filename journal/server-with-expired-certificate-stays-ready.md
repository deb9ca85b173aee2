# A server whose certificate has expired stays ready, and fails the calls that choose it as a seed

**Found by** an independent model tester, from reading the code.

**Cause.** Readiness ignored the certificate. A client took one server's failed handshake as the answer of all servers.

**Fix.** The process is not ready while its certificate is invalid, and its heartbeats name the reason. A lookup fails with `UNAUTHENTICATED` only if no other server responds.

**Cost.** A client with a rejected certificate tries every seed before it reports that.

**Tests.** `CertificateCheckedServiceTest`, and `HandshakeFailureTest#usesOtherSeedIfOneHasExpiredCertificate`.

## It kept its regions

**Found by** another independent model tester. New clients could not read the regions, while `check` was ok. The master's open connection still carried the heartbeats.

**Fix.** The heartbeats report the invalid certificate. While a healthy server has a valid one, the master assigns such a server nothing, and fences it after 6 s if it owns regions.
It registers again, and is the last choice. If no region server has a valid certificate, the regions stay, and `check` reports that.

**Rejected.** An exit, because a cluster's certificates usually expire together, and a step of the clock would stop the process. A drain, because a move may need a new connection.

**Cost.** A log replay.

**Regression.** A third independent model tester renewed one region server's certificate, and let all others expire. The master fenced the other region servers, but the renewed one
could not connect to the file servers to replay their logs, so 6 of 9 regions stayed offline. File servers now report an invalid certificate in their status. While one does, no server is fenced, and `check` reports it.

**Remaining.** An active master with an expired certificate keeps its term, and repair does not replace the replicas of such a file server. Both are not ready.

**Test.** `InvalidCertificateTest`.

A later change made the certificate check call itself without TLS, so no such cluster of real processes started. A model's rerun of unrelated scripts showed it. The check is now installed only with TLS.
