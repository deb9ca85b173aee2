# `check` is ok after a failover, and beside an open segment without a copy

A model's review of the journal collected these limits of `check`, and an independent model tester added the last from the code.

| case | cause | fix | test |
| --- | --- | --- | --- |
| A stalled log's regions have "no serving owner", although they serve reads | One message covers both | It says that the stall stops writes, and not always reads | `SharedPartitionTest` |
| A new master reports no unserved region for 30 s | The start of that time is in the master's memory | `InheritedOutages` tracks the regions that no owner has served in this term. `check` waits for them until the term is 15 s old, and then reports them | `ClusterCheckTest#reportsUnservedRegionAfterFailover`, `#waitsForRegionsToServeAfterRestart` |
| An open log segment has no copy | Only its writer knows whether it has acknowledged any of it | Each report lists the open segments with needed entries, and `check` requires a replica with bytes for each | `LostRecordTest#checkReportsOpenSegmentWithoutCopy` |
| Files stay under-replicated without a warning | `check` had only their present count | It warns of files that repair has found so for 15 minutes | `ClusterCheckTest#warnsOfFilesThatStayUnderReplicated` |

A region's unserved time also continues if it opens on a server whose log is stalled. That rule has no test of its own.

On real processes, only the second case was run: after a restart of the masters without any region server, `check` was ok before the fix, and reported all six regions after it.

**Rejected.** Storing the time needs a metadata commit for each region that fails to open, and misses the time without a master. Reporting at once each region that a new master has not seen served would fail `check` after every restart.

**Cost.** `check` takes up to 15 s after a failover or restart, and fails from then until all regions serve, also in a slow but healthy start. It first requests current reports, which a silent server delays by up to 2 s. Nothing was measured.

**Remains.** A region server of 0.4.0 lists no segments. A replica that has lost only the end of an open segment passes. A new master starts the 15 minutes again.
