# A master whose large packets reach no region server keeps its term

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** Packets above 1,280 bytes were dropped between the active master and the region servers, and a table with 60 families was created. In two of three runs, the master kept its term and fenced healthy servers, with outages of 15 s to over 34 s. Release 0.4.0 resigned, so this was a regression of [the comparison between masters](partitioned-masters-depose-each-other-and-fence-all-servers.md).

**Cause.** The probes of that comparison were small, so they passed a link on which the heartbeats failed.

**Fix.** Each probe carries 2 KiB of padding.

**Remains.** The responses are not padded, so a master that loses only the large responses to its heartbeats still keeps its term. Release 0.4.0 resigned whenever all heartbeats failed. That rule was not restored, and `BulkTakeoverTest` still expects no failover after 7 s of lost heartbeats.

**Cost.** By calculation, a standby sends 20 KiB more a second. While the active master lacks most servers, each master sends up to 4 KiB a second for each server. Nothing was measured.

**Tests.** `LastingPartitionTest#replacesLeaderWhoseLargeMessagesReachNoServer` failed without the padding. Two earlier versions, which used a real schema change, did not depend on the padding, so it treats every heartbeat as large. The remainder has the expected failure `#replacesLeaderWhoseHeartbeatResponsesAreLost`.
