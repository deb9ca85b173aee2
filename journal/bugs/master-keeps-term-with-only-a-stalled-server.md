# A master keeps its term although its only region server cannot write

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** The active master was partitioned from one of two region servers, and the other from the file servers. No region served, although the standby and the first server reached everything else. Release 0.4.0 does the same.

**Cause.** The comparison between the masters counted a server as connected even if it could not append to its log.

**Fix.** The active master surveys a server whose log is stalled, and a region server fails the survey while it reaches fewer than two file servers. Both masters thus get the same answer from it. Leaving out the servers that the active master knows as stalled was rejected: if each master reaches another stalled server, the term would pass back and forth. A region server of 0.4.0 ignores the new field, and still counts.

**Cost.** More probes while most logs are stalled. Nothing was measured.

**Tests.** `LastingPartitionTest#replacesLeaderWhoseOnlyServerReachesNoFileServer` failed without the fix. `#keepsTermIfNoServerOfEitherMasterReachesFileServers` guards against the alternating terms.
