# The check of the failover redesign

A model that wrote none of the code checked the [log followers](../decisions/log-followers.md), the [standby master](../decisions/standby-master.md), delta commits,
the [health policy](../decisions/health-policy.md), [relayed file calls](../decisions/relayed-file-calls.md), held requests, the client's backlog, and the
[store without sessions](../decisions/coordination-without-sessions.md). It found no lost, repeated, resurrected or reordered write, and no stale read.
It found one resource leak and one gap in the tests. Both are fixed.

Up to four clusters shared four CPUs, and event loops paused for up to 3.4 s. So **these runs do not test the time bounds** of promises 3 and 4.
Their split stall p99 was 4 to 9 s.

## Finds

**Restarted coordinators never wrote a snapshot.** ZooKeeper writes one after 50,000 to 100,000 appends of the present process. Reads no longer append,
and a leader no longer writes a snapshot at its start. With a restart before each threshold, no log file was ever purged, and every start replayed them all.
`VerifiedDatabase` now also counts the transactions that it has replayed. A snapshot at each start would have delayed the first election again.

| three coordinator processes, four rounds of 40,000 transactions and a restart | new snapshots per member |
| --- | --- |
| Before | 0, 0, 0 |
| After | 2, 1, 1 |

**No test showed that a read waits for its barrier.** The deleted test of a transaction per read had. Its successors test `ReadBarrier` alone, and the absence of transactions.
`LeaderStoreTest` now delays the followers' responses. The mutants `coordinator-read-barrier` and `coordinator-read-view` are caught.

## Recorded histories

All ran on separate, unchanged processes. None had a violation.

| load | faults | size | reassigned regions, and those given to followers |
| --- | --- | --- | --- |
| All operations, beside splits, merges, moves, range deletes and clones | 23 kills, pauses, stops and partitions, of up to four roles at once | 163,000 records | 218, 112 |
| The same, with two shards | 22, among them one-way partitions, resets and a kill of all processes | 182,000 records | 95, 46 |
| The same, without requested moves and merges | 13 partitions of an owner from its followers or from three file servers. Eight ended with its kill | 108,000 records | 181, 114 |
| All operations, at the later commit `884efe63` | 10, among them kills of all region servers in a row | 134,000 records | 458, 98 |
| A model of versions, deletes and changed families, and racing range deletes | 9 kills, stops and pauses | 3,700 reads of the model | 36, 33 |
| The same, with `region.follower-backlog=16KiB` | 46 rounds of pauses | 12,100 reads of the model | 34, 26 |
| Unique tokens with deadlines and cancellations, through proxies that drop and delay | Kills, stops and pauses | 264,000 writes | |
| Administrative calls | 13 master terms | 6,575 calls | |
| Snapshots of counters during moves | 5 | 434 clones | |
| A compare-and-set register, with a reader and a writer at each coordinator | 26 on the leader, among them partitions of only its quorum ports | 42,156 reads, 9,126 writes | |

A wrong guess: pauses of 1.2 to 2.6 s seemed a cheap way to many failovers. Survived pauses raise the timeout, so the 46 rounds fenced only five servers.

## Earlier bugs

Of 99 reproductions of earlier bugs, 77 ran once each, and all hold. They include all those of coordination, disks and recovery.
Two needed a new set-up: one relied on the transactions of reads to make a coordinator lag, and one proxied only ZooKeeper's client port.

## Cases that the code excludes

| case | why it is safe |
| --- | --- |
| A region leaves and returns between two route updates | Its return freezes the memtable, whose copy then ends before the new redo point |
| A range returns to an earlier follower, whose copy has a gap | It is complete only after the flush of that memtable |
| A stale copy has rows of a deleted range | The range delete has moved the redo point past them |
| A copy's memtable has rows of a neighbour that is merged later | A merge first flushes recovered memtables |
| A second failover precedes the first flush | A record with two redo points uses no copy |
| A follower has an older version limit | It inserts no row under a schema older than the owner's |
| A held write outlives its caller | It expires at its deadline, and the key's next mutation waits for that |
| A standby applies a drop and a creation as one edit | Table rows are keyed by id |

## Replaced tests

| change | assessment |
| --- | --- |
| Pauses became blocked event loops | Weaker by design: a process that pauses for over 150 ms can now be fenced. `HealthPolicyTest` bounds both cases |
| Partition tests drop relayed calls, or assert service instead of a drain | As strict for rows. Without relays, one now expects a fence |
| `FailureDetectorTest` and `ConnectivityDetectorTest` became `HealthPolicyTest` | Two cases have no successor: 12 silent servers of 600, and the uneven end of a shared log stall |
| `AotCacheTest` was deleted | Nothing tests that a replaced jar gets another cache. `bin/regionstore` now decides that |
| `StandbyTest` drops the feed's responses once, instead of a quarter of them | It now commits during the first copy, but loses no response of that copy |
| `ActivationTest`, `ClusterCheckTest`, `FullFileServersTest`, `TestEnsemble.hasRecord`, and the masked sizes of `check` | As strict |
