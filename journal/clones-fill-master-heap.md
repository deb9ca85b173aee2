# Clones of a large table made the masters fail over repeatedly

An independent model tester took six snapshots of a table with 40,000 regions on a local cluster, and cloned one. From the third clone on, over 900 MB of the heap of 1,004 MiB were live,
and each master lost its term in a full collection. Another tester filled the heaps with 42,000 split keys of 4 KiB.

**Cause.** Only snapshots had a quota. The history of the cluster map was bounded by its count of locations.

**Fix.** `MetadataState` keeps an estimate of the tables' heap. `TableQuota` rejects a creation, clone, undrop or restore above 40% of the heap, or above 64 MiB of split keys,
which keeps the cluster map within one message. A creation in progress reserves its unwritten regions, and requested snapshots are copied one at a time. The map's history is bounded in bytes.
The estimate's constants come from the messages' fields and the tester's collector log, and not from a heap dump.

**Failed attempt.** With the quota alone, the second clone was rejected, but the first still caused a failover after a pause of 1.1 s under the serial collector. The masters of `cluster start`
now use G1, the JVM's default. The next run had no failover, and its longest logged pause was 0.54 s.

**Cost.** That cluster accepts one clone of the table. A table that has grown beyond the quota cannot be undropped or restored without a larger heap.

**Tests.** `MasterMemoryTest.rejectsCreationCloneUndropAndRestoreUntilHeapIsFree`, its `countsUnwrittenRegionsOfConcurrentClones`, and `LongSplitKeysTest.boundsMapHistoryInBytes` failed without the fix.

## Flushes and splits

The same tester saw four failovers without any snapshot, after 22 flushes of 40,000 regions. The quota covered only new tables.

**Fix.** `GrowthLimiter` derives a restriction from the estimate, and heartbeats carry it to the region servers. Above 48% of the heap, or 64 MiB of split keys, splits stop.
Above 50%, writes are rejected, so the acknowledged rows can still be flushed. That alone is no bound: with long keys, one flush of every region can exceed the heap.
So above 60% the master also rejects commits that add file references or range tombstones, and the rows stay in their memtables and logs.
Claims, the spills of a replay, compactions and requested merges are exempt. A rejection raises the regions' epochs, because a delayed attempt of the commit could otherwise
succeed after its sender had given it up. The newest undo snapshot is kept at any size, so its excess over the snapshots' share counts with the tables.

A class histogram of a master with 547,743 references and 30,012 regions had 317 MB, which agrees with the estimate of about 480 bytes for such a reference.

**Failed attempt.** With the shares alone, both masters ran out of a real heap of 256 MiB, under 2,000 regions with row keys of 3 KB. The metadata region's memtables and cache, and the commits
in flight, do not shrink with the heap. A small heap now reserves 160 MiB for them. The next run rejected writes after five flushes, served reads, and took writes again after a compaction, without a failover.
Its bulk writer reported its last attempt's timeout instead of the cause, which `check` named.

**Cost.** A cluster above 50% takes no write until it is compacted, or its masters get more heap. Above 60%, a region with unflushed rows cannot move, except for a requested merge,
and its table can be dropped only without an undo snapshot. Its log also outlives the bound on [erasure](../docs/operations.md#erasing-deleted-data).

**Remains.** The exempt commits, and alterations of schemas, are not bounded by the heap. The limit on split keys has no test of its own for splits.

**Tests.** `MetadataGrowthTest` fails without the limits, and `CommitRulesTest.rejectsDelayedAttemptOfRestrictedCommit` without the raised epoch.
