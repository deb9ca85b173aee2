# A master whose large packets reach no region server keeps its term

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** Packets above 1,280 bytes were dropped between the active master and the region servers, and a table with 60 families was created. In two of three runs, the master kept its term and fenced healthy servers, with outages of 15 s to over 34 s. Release 0.4.0 resigned, so this was a regression of [the comparison between masters](partitioned-masters-depose-each-other-and-fence-all-servers.md).

**Cause.** The probes of that comparison were small, so they passed a link on which the heartbeats failed.

**Fix.** Each probe carries 2 KiB of padding, and so does its response. A master also resigns, at most once in 30 s, if most region servers have responded to no heartbeat for 5 s while a standby is connected with most.

**A first fix padded only the requests.** A master that lost only the responses to its heartbeats still kept its term, and `BulkTakeoverTest` had been changed to expect no failover after 7 s of lost heartbeats. It has its assertion of 0.4.0 again.

**A rerun of the tester's script still failed after that,** with an outage of 32 s. Only the heartbeats with the new schema were lost, so the master counted its servers as healthy, and never started its probes. A server whose last map update has failed now counts as doubtful. The next run had a failover, and no outage.
With large packets dropped only towards the master, one run on real processes had a failover even before the responses were padded.

**Rejected.** Leaving servers without heartbeats out of the master's count. If the standby shares that fault, its probes still pass, and the term would change every few seconds.

**Cost.** By calculation, a standby exchanges 72 KiB a second with its nine sampled servers. While the active master lacks most servers, each master exchanges up to 8 KiB a second with each. Nothing was measured.

**Tests.** In `LastingPartitionTest`, `replacesLeaderWhoseLargeMessagesReachNoServer` failed without the requests' padding. Two earlier versions, which used a real schema change, did not depend on the padding, so it treats every heartbeat as large. `replacesLeaderWhoseHeartbeatResponsesAreLost` was an expected failure. `replacesLeaderThatReceivesNoLargeMessage` and `keepsLeaderWithoutHeartbeatResponsesIfStandbyIsCutOff` are new. `replacesLeaderWhoseOnlyFailingHeartbeatsCarryLargeSchema` failed without the rule on map updates. `StandbyTest#isUnreadyIfItReceivesNoLargeMessageFromServers` covers the responses' padding.
