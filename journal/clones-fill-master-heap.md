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

**Remains.** Flushes and splits of existing tables can still outgrow the heap or the map's message, since rejecting them would stop all writes. The long split keys were not rerun on real processes.
The two cases of `MetadataGrowthTest` are expected failures: flushes, or requested splits, take the master's own estimate above `master.max-heap-size`. They exhaust no real heap, and do not cover the map's message.

**Tests.** `MasterMemoryTest.rejectsCreationCloneUndropAndRestoreUntilHeapIsFree`, its `countsUnwrittenRegionsOfConcurrentClones`, and `LongSplitKeysTest.boundsMapHistoryInBytes` failed without the fix.
