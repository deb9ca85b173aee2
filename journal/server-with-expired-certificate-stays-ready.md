# A server whose certificate has expired stays ready, and fails the calls that choose it as a seed

**Found by** an independent model tester, from reading the code.

**Cause.** Readiness ignored the certificate. A client took one server's failed handshake as the answer of all servers.

**Fix.** The process is not ready while its certificate is invalid, and its heartbeats name the reason. A lookup fails with `UNAUTHENTICATED` only if no other server responds.

**Cost.** A client with a rejected certificate tries every seed before it reports that.

**Remaining.** Such a server keeps its regions, which only open connections reach. It does not exit, because a cluster's certificates usually expire together,
and because a step of its clock would then stop it.

**Tests.** `CertificateCheckedServiceTest`, and `HandshakeFailureTest#usesOtherSeedIfOneHasExpiredCertificate`.
