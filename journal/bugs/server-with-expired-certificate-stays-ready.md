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

**Test.** `InvalidCertificateTest`.

A later change made the certificate check call itself without TLS, so no such cluster of real processes started. A model's rerun of unrelated scripts showed it. The check is now installed only with TLS.

## One machine's certificate stopped all administration

**Found by** a model's reading of the code. On real processes, the certificate of the active master, one region server and one of four file servers expired.
`table create` and `check` then failed, and so did reads of that server's regions.

**Cause.** Open connections hid the expiry from the standby and from repair. One invalid file server also prevented every fence, although a machine's processes share their certificate.

**Fix.** After 6 s the master requests a successor, and only a standby with a valid certificate complies. One with an invalid certificate deposes no master for being unresponsive, since it cannot connect to a new one.
Invalid file servers count as a lost machine if they are in one failure domain and all others work. Repair does not count their replicas, and replaces them.

**Cost.** A failover, and a copy of the file server's data. Writers with open connections still place new files on it, which repair then moves.

**Tests.** `InvalidCertificateTest#replacesMasterAndRegionServerOfOneMachine` and `InvalidCertificateRepairTest`.

## `check` reported a violation after the takeover

**Found by** a model's reading of the code. On real processes, `count` succeeded 23 s after one machine's certificate had expired, and `check` then said that no regions are taken over.

**Cause.** `NodeWaits` reported every region server with an invalid certificate while any file server had one.

**Fix.** Its heartbeat says whether such a server still owns regions, and only then is it reported.

**Test.** `InvalidCertificateTest#replacesMasterAndRegionServerOfOneMachine`.

## A standby with an expired certificate does not replace a paused master

A model tester suspected a bug. With the master paused and a region server killed, that server's regions stay offline.
A takeover would not help: with the master killed instead, the standby claimed a term, did not activate, and the same read failed. The cluster has no usable master in both cases, so nothing was changed.
