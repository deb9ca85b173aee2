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
in flight, do not shrink with the heap. A small heap then reserved 160 MiB for them. The next run rejected writes after five flushes, served reads, and took writes again after a compaction, without a failover.
Its bulk writer reported its last attempt's timeout instead of the cause, which `check` named.

**Cost.** A cluster above 50% takes no write until it is compacted, or its masters get more heap. Above 60%, a region with unflushed rows cannot move, except for a requested merge,
and its table can be dropped only without an undo snapshot. Its log also outlives the bound on [erasure](../../docs/guides/operations.md#erasing-deleted-data).

**Remains.** The exempt commits, and alterations of schemas, are not bounded by the heap.

**Tests.** `MetadataGrowthTest` fails without the limits, and `CommitRulesTest.rejectsDelayedAttemptOfRestrictedCommit` without the raised epoch.

## The limits stopped writes too early, and for too long

An independent model tester found that a master with `-Xmx256m` admitted 40,000 regions and then rejected every write at 72 MB, and that a failover under `master.max-heap-size` did the same.
Above 60%, a crash made compactions, snapshots and backups of idle tables fail. It also noted that nothing ended a restriction, that an undo snapshot could cause one, and that nine mutations passed the tests.

**Causes.** Only `GrowthLimiter` subtracted the reserve, and only from the local JVM's heap. A recovered region has a memtable even without rows, and no flush was attempted above 60%.
The compaction policy did not know the restriction. No admission counted the snapshots' excess.

**Fix.** Every limit follows from `EffectiveHeap`. The metadata region's memtables, flush size and cache shrink with it, and the reserve is 128 MiB. Empty memtables are flushed under any restriction.
Compactions merge more runs above 48%, and all runs of a window above 50%. Creations count the snapshots' excess, except the undrop that consumes it. A snapshot or an alteration that would cause a restriction
is rejected, because evicting the newest undo snapshot would destroy the only copy of its rows.

**Failed attempts.** Without a reserve, masters with `-Xmx256m` ran out of heap in the ninth flush of 2,000 regions with keys of 3 KB, at about 110 MB of metadata: with a smaller flush size and cache,
and again with memtables of a tenth of the heap. With the reserve, writes stopped after seven flushes, and a failover and a compaction succeeded.

**Cost.** A heap below 640 MiB admits fewer tables and snapshots than before. Compactions rewrite more under a restriction, which was not measured.

**Remains.** Above 60%, a requested compaction cannot flush, so it fails for a table with unflushed rows. An exemption would let one flush of long keys exhaust the heap.
Tables that grow beside a large undo snapshot are restricted earlier until it expires.

**Tests.** `EffectiveHeapTest`, `GrowthLimiterTest` and `GrowthRestrictionTest`. With the fixes removed and the nine mutations applied, 13 of their cases failed. No test covers the metadata region's sizes,
or the rewrite of range-deleted rows under a restriction. `GrowthRestrictionTest.compactsTableWithUnflushedRows` is an expected failure.

## No backup above 60%

Snapshots, backups and requested compactions need a flush, so they failed although the snapshots' quarter of the heap was free.

**Fix.** While such a request runs, the master admits its table's flushes until tables and snapshots take 75%, which they may also take while writes are accepted.
The tables can then occupy a part of the snapshots' share, so a new snapshot is checked against the total.

**Failed attempt.** At first every table got that capacity. With `-Xmx256m`, one `table flush` of 16,000 regions with keys of 4 KB used all of it, and so left none for a backup of another table.
A table that is too large for a backup now gets none. In the next run, that flush stopped at 60%, and a backup, a snapshot and a compaction of a small table with an unflushed row succeeded.

**Cost.** Above 60%, a snapshot or backup of a flushed table is now rejected if the total would exceed 91.25%.

**Remains.** Above 75%, and for a table whose snapshot exceeds 31.25%, the requests still fail. A snapshot is a second copy of the records in the heap, so the latter has no backup at any load.

**Tests.** `MasterMemoryTest.backsUpAndSnapshotsUnflushedRowsAboveFlushLimit` and `rejectsSnapshotThatDoesNotFitBesideTables`, `GrowthRestrictionTest.compactsTableWithUnflushedRowsWhileSnapshotShareIsFree`
and `GrowthLimiterTest.rejectsRequestedFlushOfTableThatIsTooLargeForBackup` failed without their changes.

## No compaction above 60%

`table compact` still failed for a table with unflushed rows if it was too large for a backup, or above 75%, although it removes the reference that its flush adds.

**Fix.** The master admits such a flush while the metadata is at most 1/64 of the heap above its size at the start of the request. Past that, the next round only compacts the flushed regions, which makes room again.
The net growth of a request is charged to the later ones until the restriction ends, so retries cannot fill the heap.

**Cost.** The metadata can exceed the earlier bounds by that share plus one commit, and again after each failover. A rejected flush is written again.

**Measured.** On real processes, 300 regions at 90% of `master.max-heap-size` were compacted in 8 s, without growth. Before, the command had no result in 35 s.

**Remains.** A compaction that must add metadata, as for regions without a file, stops at that share. `compactsTableWithUnflushedRows` is its expected failure. Snapshots and backups are unchanged, because their copy of the records does not fit.

**Tests.** `GrowthRestrictionTest.compactsTableWithFilesAndUnflushedRows` and `GrowthLimiterTest.rejectsFlushOfRepeatedCompactionAfterEarlierOneHasAddedMetadata`.

## Commits in flight

A model's reading suggested that they are not bounded in bytes. `PendingRequestLimiter` bounds them to 1/64 of the heap plus one request, and the transport bounds partial requests.
Masters with `-Xmx256m` reached the restriction of writes without a failover in two runs: 164 flushes of 1,000 regions, and 66 flushes of 150 regions with keys of 4 KB on 12 shards,
with the masters paused for 2.5 s of every 4.5 s under a failure timeout of 10 s. Their last full collections left at most 158 MB. A single commit of 30 MiB was not tried.
