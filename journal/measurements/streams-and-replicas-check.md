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
Its regression test fails without that. With both fixes, the stalled replica caught up, and two further runs of the random workload ended equal after a stop of the target and a kill.

## What held

| check | result |
| --- | --- |
| Four runs of puts, deletes of every kind, increments and appends, with splits, merges, moves and compactions on both sides. Three had kills or stops of a cluster | 94,000 acknowledged writes, each once in the stream, in order and above the watermark. Replaying either stream gave its table, apart from the family whose rule changed, which was not modelled |
| A stop of the target for about 100 s, with a retention of 1 minute | The tables ended equal |
| A kill of the source cluster under an import with splits, then `promote` and the way back's `changes --start-time` | No row was lost, and a later write to the old source did not arrive |
| Failing over and back, a chain of replicas, drops, undrops, clones and restores | As the manual says |
| Values of 16 MiB, rows of 32 MiB or a million cells, keys of 4 KiB, extreme timestamps | Equal in the replica, both copied and followed |
| 1,500 regions | A read from the oldest token took 0.9 s, and the token had 72 KB |
| Google's Java client: the stream of a run with faults; a pause of 20 s with a row of 32 MiB and a kill | Every change once |
| Expired, foreign and damaged tokens | Errors, and no gap. An idle table's old token resumed. Errors of the token file did not name it, which is fixed |
| Erasure by expiry, by `--change-retention 0s`, and by a drop | The value left the file servers' disks within 4 minutes, in spite of snapshots. A backup never had it |
| Rights and revocations for SQL, streams and a replica under another authority; a client's byte limit through SQL | Enforced. Reads of changes count against rate limits, which the manual had omitted |
| 10,800 aggregates of odd JSON and numbers, after a compaction and after further deletes and a split | Equal to the results before the compaction, errors included, and for valid values to a scan |
| The upgrade of 0.3.0's data by the changelog | The export was unchanged. At level 1, streams and replication were refused, and 0.3.0 read a backup of newly flushed and compacted files |

A restore copies files in their own format, whatever the cluster's level. 0.3.0 restores a backup of level 3 without an error, and its reads then call the files corrupted.

Not checked: the log's format at level 1, partial partitions, clock steps, a stop of many hours, full disks, power losses, backups to object storage, and any speed target.
