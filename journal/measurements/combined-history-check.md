# Recorded histories with all new features together

**Question.** Followers, columnar blocks, erasure coding, change streams, backups and bulk loads were each checked alone. Do the promises hold with all of them
at once, under faults and a rolling restart? Does a real power loss, of one machine or of all, lose an acknowledged write? A kill cannot show that, because it keeps the page cache.
And do the stalls that [five machines](failover-on-five-machines.md) showed still exceed their targets after the [failover changes](../decisions/failover-stall.md)?

The smallest cluster that answers the last two has five server machines, as in that earlier run, and one client.

**Result.** No run lost an acknowledged write or gave a wrong answer. One new bug costs availability: [a deposed master fences healthy servers](#a-deposed-master-fences-healthy-servers).

## Method

Ten file servers in ten failure domains converted each file of 16 KiB to RS(6,3) after 2 s. Journal files and recycled space were reduced. The local runs also had smaller memtables, no warm-up and only the first compiler tier. A model wrote these checks, and none of the code that they check.

| client | what it checks |
| --- | --- |
| A recorder of puts, deletes, conditions, increments, appends, batches, scans, range deletes, version limits and expiry, beside splits, merges, moves and clones | Necessary conditions of linearizability for each row, and the regions' tiling |
| Its change consumers, which restart from stored tokens | Each acknowledged put, increment and append appears once, in real-time order and above the watermark. No rejected one appears, and the last change equals the table's row |
| Its backups, to SeaweedFS and to a directory. Each is pruned and restored | A restored table counts as a scan during the backup's call |
| Its bulk loads of 20 rows, which other threads put, delete and read. Not in runs 1 and 2 | As for puts |
| Four writers of varied JSON, each with an exact model | Scans, skip scans, aggregates, the whole stream and restored backups |

## Histories

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Commit | `0aa7f8d6` | `0aa7f8d6` | `6021d87e` | `50c32923` | `50c32923` |
| Hardware | 8 CPUs | 8 CPUs | 6 shared CPUs | 6 CPUs | **Five machines** of 4 vCPUs, and a client |
| Faults | 11 | 31 | 7 kills | 22 | 13 |
| Processes in a rolling restart | 0 | All 19 | 5 of 20 | All 19 | 10 of 20 |
| Recorded changes | 109,921 | 530,194 | 121,805 | 286,855 | 328,902 |
| Recorded gets | 90,277 | 433,468 | 140,684 | 331,039 | 390,991 |
| Writes of the JSON models | 130,275 | 652,050 | 146,700 | 359,000 | 859,250 |
| Acknowledged loads | | | 154 | 376 | 648 |
| Restored and compared backups | 23 | 92 | 39 | 90 | 74 |
| Shard files on the disks | 3,767 | 12,279 | 477 on one host | 7,319 | 19,391 |
| Columnar blocks in the JSON table | Not counted | Not counted | 25 of 6,017 | 198 of 17,140 | 1,825 of 23,384 |
| Splits; their stall p99, ms | 228; 1,382 | 968; 1,761 | 298; **11,447** | 791; 1,814 | 823; **2,848** |
| Lost writes and wrong answers | 0 | 0 | 0 | 0 | 0 |

Runs 1, 2 and 4 drew kills, pauses, partitions, packet loss and connection resets. Run 3 rehearsed run 5, and **failed the check of 30 s**: after a kill of all 20 processes, which were then started host by host, requests waited for 39 to 41 s.

Run 5 had five power losses of all machines, one of them 9 s after a start, five of single machines, two partitions and a pause. A power loss dropped the unsynced file contents, but any fsync saved all creations and renames, so the syncs of directories remain untested.
After a power loss of all machines, which started again 2 s later, requests waited for 10 to 15 s, and for 23 s across the two consecutive ones. Without the 17 splits that met those outages, the stall p99 was 625 ms. The merges' was 10,258 ms, and 901 without them.
`bench fleet --rate 8000 --change-stream` ran beside it. Its audit of 3.4 million rows found no violation, and 418 writes and 98 reads failed. Its table had 21,936 columnar, 20,383 template and 7,079 row blocks. Followers took 371 of the 2,279 reassigned regions.

Small loads into a range that is being written are slow. Outside faults, one took a median of 618 ms and a p99 of 3.9 s there, on machines that were over 80% busy.

## Failover on five machines

The set-up was that of [the earlier run](failover-on-five-machines.md), at `50c32923` with default settings and 168,000 rows/s. Each fault ran once, 40 s after the last, and was undone after 7 s.
The machines were about 93% busy, and under 1% of their CPU time was stolen. The p99 before the faults was 84 and 103 ms, against 42 ms in the earlier run, so the two are no controlled comparison.
No operation failed, and the audits of 34.7 and 30.6 million rows found no violation.

| longest stall, ms | without the active master | earlier | with it | earlier |
| --- | --- | --- | --- | --- |
| Kill: a region server, or all processes of the master's machine | **416** | 366 | 838 | |
| Pause of a machine | 371 | 355 | 722 | 2,176 |
| Partition of a machine | 498 | | 809, and **1,972 when it healed** | |
| Power loss of a machine with a coordinator | **649** | 1,035 | 618 | 1,021 |
| Target | 300 for the kill, otherwise 500 | | 1,000 | |

Whether the coordinator of the 649 ms was the leader, which would allow 1,000 ms, was not checked.

## A deposed master fences healthy servers

The active master's machine was cut off for 7 s, and the standby took over at once. After 6 s, the isolated master declared all four other region servers dead, as "silent for 6022 ms".
When the partition healed, their logs were fenced, within 20 ms of that master's learning of the later term. Every region was recovered again, which stalled requests for 2.0 s. No row was lost.

By the code, `ServerRecovery` fences a log concurrently with the commit that revokes its server, and retries the fence, so a master that can commit nothing still fences. This was seen once, and is not fixed. In `PartialPartitionTest`, a healthy region is reassigned after a partition of the master of 12 s, and after none of nine shorter ones.
The lead to try: a master that reaches no region server should fence only after its revocation has committed.

## The comparison of the coordinators

`fault-test --replica` had timed out, because it needed three equal trees at once from a cluster that never stops writing. Now each record must be equal on all coordinators in at least one attempt. A diverged record differs in all, and the error names it.
Stopping the replication first would have removed the replica from the final power loss and audit. One run of 3 minutes with seed 43002 and forwarding, which had timed out before, passed with 33 faults and 85,288 acknowledged operations. No second model has reviewed this change.

## Replaced tests

| test | verdict |
| --- | --- |
| `ClockCorrectionTest.repeatsNoIncrementWhoseResultWasErased` | **It had no successor** for the server's rejection of a retry whose deduplication record is gone. `OperationIdTimeTest` has one now, and the mutant `discarded-operation-id` fails it |
| `FailureDetectorTest` | Its pause of a process with several shards had no successor, and is now in `ShardsTest`. The two other missing cases had been restored |
| `RandomFaultTest` | Its test of determinism again covers both kinds of appends |
| The replication workload changed no version limit | `ReplicationTest.convergesUnderRandomVersionLimits` does. All three seeds fail without the earlier fix |
| `NodePolicyEnforcersTest`, `BatchPartitionTest` and its mutant, `PendingClockStepsTest`, and the clock tests of provisional times | Their subjects are gone. This was judged by the tests' names and the commits, not case by case |
| `TimestampColumnTest`, `ClusterReplicaTest`, `ConnectivityDetectorTest`, `SharedMemoryBudgetTest` | Their cases have moved |
| `HealthPolicyTest`, `LogFollowerTest`, `ClusterDefinitionTest`, `RequestSchedulerTest`, `NodeWaitsTest` | No assertion is weaker |
| `StopCheckerTest` waits 30 simulated seconds between nodes | As strict for each node. Two new tests cover the reservation that requires the wait |
| Two tests of nanosecond timestamps lost the tag `expected-failure` | Their assertions are unchanged. The behaviour was not fixed, and is now a documented limit |
| The regenerated mutants `copy-durable-rows`, `merge-later-redo-point`, `range-delete-reads`, `snapshot-holds-files` and `spill-order` | Each still fails its test. `range-delete-flush`, `range-delete-lock` and `shard-failure-domains` were only read |

## Not checked

TLS, the gateway, replication and clock errors in these histories. The new checks of streams, backups and loads were not run against a deliberately faulty build.
