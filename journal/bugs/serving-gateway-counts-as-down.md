# A serving gateway counted as down without its seeds

**Found by** an independent model tester. After a gateway's only seed was removed, `node list` showed it as `down`, every `grant` failed, and `node declare-lost` accepted it.
A `revoke` during its pause then succeeded.

**Cause.** Its heartbeats went only to `gateway.seeds`, while its client followed the cluster.

**Fix.** They also go to the region servers that its client knows, with the cluster id, and with TLS directly to the coordinators.

**Cost.** Per gateway and second, up to four more forwarded heartbeats, and with TLS one more to each coordinator.

**Test.** `GatewayMembershipTest.sendsHeartbeatsToSeedsAndDiscoveredServers`.
