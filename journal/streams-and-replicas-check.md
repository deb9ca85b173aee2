# A check of change streams, replicas and queries on real processes

The check used the manual, the command line, the Java client and Google's Java client, on local clusters of two region servers. It found two bugs, both in replicas.

## A replica lost or kept versions after a change of a rule

A random workload changed a family's version limit every few seconds, and compacted both tables. Without faults they ended equal. After a stop of the target,
34 of 766 rows differed for good, while the status was `following`.

A replica adopts the newest schema before it has applied the changes that were written under retired rules. A compaction with the oldest file resolves those rules, and gives
its rows the current retention version. It checked only the newer files and memtables for earlier versions, which is complete for any other table.

| the source, while the replica lags | the source's result | the replica's |
| --- | --- | --- |
| Overwrites a cell under a limit of 1, then raises the limit | The new cell | Both cells |
| Deletes the newer of two versions under no limit, then sets a limit of 1 | The older version | No row |

| option | result |
| --- | --- |
| Copy again after each relaxation | Rejected without a build: it copies the whole table, and misses the second case |
| Compare a checkpoint's position with the time of the change | Rejected without a build: servers adopt a rule after that time |
| **Record the source's retention version with each page that is caught up** | Chosen. Until every checkpoint of a region has the current one, compactions keep retention versions apart |

`ReplicationTest` has both cases, and both fail without the fix. The simulation's random workload had changed no version limit.

## A replica stalled on range deletes

A region's stream retains 512 KiB of range deletes. A replica's region can cover several of the source's, so it reached that limit first, and retried
until they expired. Its state stayed `following`, without an error. Two source regions with 66 range deletes of 4 KiB keys each were enough.

Past the limit, the replica now deletes the range's rows one by one. A higher limit would only move the stall, and discarding the oldest range deletes would expire its consumers' tokens early.
