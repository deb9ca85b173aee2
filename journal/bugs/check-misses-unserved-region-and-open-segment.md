# `check` is ok after a failover, and beside an open segment without a copy

A model's review of the journal collected three limits of `check`, and counted them as a bug. Two remain open. They were shown in the simulation, and not on real processes.

| case | cause | state |
| --- | --- | --- |
| A stalled log's regions have "no serving owner", although they serve reads | One message covers both | The message now says that the stall stops writes, and not always reads (`SharedPartitionTest`) |
| A new master reports no unserved region for 30 s | The start of that time is in the master's memory | Open: `ClusterCheckTest.reportsUnservedRegionAfterFailover` |
| An open log segment has no copy | Only its writer knows whether it has acknowledged any of it | Open: `LostRecordTest.checkReportsOpenSegmentWithoutCopy` |

No fix of the two was built. Storing the time needs a new field and a metadata commit for each region that fails to open.
Reporting each region that a new master has not yet seen served would fail `check` after every ordinary restart.
A segment that was just created also has no replica, so its absence is a loss only together with the writer's acknowledged length, which no report has.
