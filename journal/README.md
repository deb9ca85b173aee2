# Journal

One entry per design decision: the problem, the options, the measurements and the wrong guesses.
The figures are those of their time. [docs/](../docs/) describes the present.

| entry | subject |
| --- | --- |
| [one-event-loop](one-event-loop.md) | Why one thread owns all protocol state of a process, and later of a [shard](shards.md) |
| [rpc-transport](rpc-transport.md) | Framing, buffers and timeouts on Netty, instead of gRPC |
| [process-sizing](process-sizing.md) | Garbage collectors, heap sizes and start time |
| [coordination-reads-and-failover](coordination-reads-and-failover.md) | Linearizable reads and fast failover on ZooKeeper |
| [coordinator-disk-guard](coordinator-disk-guard.md) | Keeping a coordinator with an empty or old disk from voting, the wait for an absent one, and moving one |
| [replica-format](replica-format.md) | Pages, checksums and disk I/O of a replica |
| [shared-journal](shared-journal.md) | One group-committed journal for all logs on a file server |
| [absent-replicas](absent-replicas.md) | Why a seal waits for an absent replica, and the evidence that avoids the wait |
| [file-fencing](file-fencing.md) | Fencing, sealing and repair of replicated files |
| [continuous-repair](continuous-repair.md) | Failed disks, the order of repair, and false reports of loss |
| [repair-rate](repair-rate.md) | A repair rate that grows with the cluster, and a scrubber with a deadline |
| [copysets](copysets.md) | Few replica sets, placement by free space, and rebalancing |
| [large-catalog](large-catalog.md) | `check` and a master failover with 650,000 files |
| [replica-pacing](replica-pacing.md) | Slowing flushes and compactions to the third replica |
| [resource-plateaus](resource-plateaus.md) | What grew in the soak, and the bounds that replaced it |
| [write-ahead-log](write-ahead-log.md) | Group commit, read barriers and segment rolls |
| [log-speed](log-speed.md) | The CPU and I/O cost of the log and the file service, against their roofline |
| [log-overload](log-overload.md) | Distinguishing an overloaded log from a failed one |
| [apply-before-durable](apply-before-durable.md) | Applying a write at once, and delaying the responses until it is durable |
| [order-without-sequence-numbers](order-without-sequence-numbers.md) | Ordering mutations by source position, and receipts for every operation |
| [storage-engine](storage-engine.md) | The memtable, store files and compaction |
| [codecs](codecs.md) | zstd, LZ4 or no compression, and the block size |
| [relaxed-retention](relaxed-retention.md) | Revealing no overwritten value when a retention rule is relaxed |
| [large-rows](large-rows.md) | The row size limit, and the memory that large rows take |
| [overload](overload.md) | Deadlines, send windows, shedding whole batches, and fair shares |
| [large-puts](large-puts.md) | Logging a 16 MiB put in fragments, between small writes |
| [request-scheduling](request-scheduling.md) | The time budget of the event loop, and requests that took servers down |
| [shared-memtable](shared-memtable.md) | One memtable per server and table, flushed into one packed file |
| [flush-and-replay](flush-and-replay.md) | Flushes under saturation, the replay after a crash, and splits by load |
| [bounded-replay](bounded-replay.md) | A replay that spills to files instead of exhausting the heap |
| [many-regions-and-tables](many-regions-and-tables.md) | Bounded work for 50,000 regions, and flushes that tables share |
| [background-pacing](background-pacing.md) | Pacing flushes and compactions, a cache that grows, and what limits the main job |
| [compaction-pacing](compaction-pacing.md) | A pace that follows the backlog, and the three causes of slow seconds |
| [other-workloads](other-workloads.md) | Large values, ascending keys, scans, and the main job through a gateway or with TLS |
| [read-path](read-path.md) | The block cache, the collector and the JIT compiler on reads |
| [read-coalescing](read-coalescing.md) | Concurrent gets and short scans that share requests |
| [shards](shards.md) | Several event loops in one region server, against pipelining one loop's work |
| [performance-0.1](performance-0.1.md) | The runs of the main job that led to the redesign of the write path |
| [peak-rate](peak-rate.md) | Pinning, compaction pauses and large chunks, against the slow seconds at 400,000 rows/s |
| [cpu-scheduling](cpu-scheduling.md) | Work taken off the event loop, scheduling groups, a CPU for each loop, and shorter turns |
| [settled-receipts](settled-receipts.md) | Leaving out the receipts that no retry can need |
| [store-file-recycling](store-file-recycling.md) | Why freeing disk blocks delayed commits |
| [buffers](buffers.md) | Pooled buffers, their ownership, and cheaper memtable inserts |
| [write-linger](write-linger.md) | Combining a busy client's single-row writes |
| [heap-sizing](heap-sizing.md) | A region server that ran out of heap, and the room that it has now |
| [series-index](series-index.md) | Why a dashboard read opened every file, and bounds for each series |
| [metadata-commits](metadata-commits.md) | Validating and group-committing changes to the metadata table |
| [failure-detection](failure-detection.md) | Heartbeats, master election and balancing |
| [cluster-map-at-scale](cluster-map-at-scale.md) | Sending the cluster map to 600 servers, and loading 400,000 regions |
| [stampede](stampede.md) | Releasing 50,000 clients with stale locations at once |
| [snapshots](snapshots.md) | Snapshots as copies of region records, and an undo that loses no write |
| [region-merge](region-merge.md) | Merging two regions in one commit, and which regions merge automatically |
| [split-guards](split-guards.md) | Merging a byte about once while regions split |
| [file-count-target](file-count-target.md) | Keeping files per region level while regions multiply |
| [expiry-and-tombstones](expiry-and-tombstones.md) | Time windows, wrong timestamps, and compactions that deletes trigger |
| [range-delete](range-delete.md) | Range tombstones in the region record, and why references are not cut |
| [erasure](erasure.md) | Every copy of a deleted value, and the age limit that removes each |
| [backup](backup.md) | Incremental backups of store files, and a restore that loads a snapshot |
| [unpacking](unpacking.md) | When to rewrite a packed file |
| [scaling-0.1](scaling-0.1.md) | Version 0.1 on 600 servers, and its moves, stampedes, reference debt, 10 GiB split and 400,000 regions |
| [dense-machines](dense-machines.md) | Latency with 24 servers on a machine, local and delayed replicas, replays that shared one machine, and the CPU time of a start |
| [lean-servers](lean-servers.md) | Collector pauses, compilers, the ahead-of-time cache and wake-ups of many small servers |
| [network-limits](network-limits.md) | Why cores stay idle at high rates on many machines |
| [moves-and-debt](moves-and-debt.md) | Batched moves, the hand-over of log entries, filling an empty server, and reads and compaction in reference debt |
| [client-retries](client-retries.md) | Deadlines, backoff and silent servers in the Java client |
| [cluster-time](cluster-time.md) | Why hosts that are down still count in the vote on the time |
| [bigtable-gateway](bigtable-gateway.md) | Serving Google's clients through splits and failovers |
| [import-export](import-export.md) | The CSV and JSON Lines formats |
| [security](security.md) | Mutual TLS, rights, and their measured cost |
| [monitoring](monitoring.md) | Metrics and the console, with no cost on the event loop |
| [console](console.md) | The health verdict, an hour of history, the heat map and slow requests, in bounded memory |
| [node-list](node-list.md) | Listing processes and ending a wait for one, without a quorum or an active master |
| [simulation](simulation.md) | The deterministic simulation, and the bugs that it found |
| [test-runner](test-runner.md) | Parallel test jobs, cheaper schedules, and the causes of flaky runs |
| [recovery-time](recovery-time.md) | Where a recovery's time went, held refusals, warming a new JVM, and false detections |
| [slow-servers](slow-servers.md) | Weights that follow latency and saturation, the fencing of a stalled server, the slow start of a new process, and larger hand-overs |
| [warm-up](warm-up.md) | Why the first reads stalled writes too, and the requests that a region server runs at its start |
| [multi-range-scans](multi-range-scans.md) | Many ranges with one request per server, in the client and the gateway |
| [shaded-client](shaded-client.md) | One client jar that works beside HBase's |
| [fault-testing](fault-testing.md) | Fault injection and history checks on real processes |
| [failure-catalog](failure-catalog.md) | Public bugs of other stores, and the test that would find each here |
| [separate-machines](separate-machines.md) | Testing with real power losses and partitions |
| [machine-loss](machine-loss.md) | What slowed the recovery from the loss of a machine |
| [concurrent-timeouts](concurrent-timeouts.md) | Overlapping the timeouts of a lost machine, the client's backlog, and restarts of dense machines |
| [incident-feedback](incident-feedback.md) | Mechanisms that made incidents worse: the warm-up of a returning server, moves during replays, and failovers under CPU saturation |
| [soaks](soaks.md) | Finding leaks by sampling resources in long runs |
| [independent-checks](independent-checks.md) | Checks of version 0.1 by models that had written none of the code |
| [write-path-check](write-path-check.md) | An independent check of the journal, shards and the upgrade under 46 power losses |
| [merge-and-snapshot-check](merge-and-snapshot-check.md) | An independent check of merges, snapshots and range deletes, and why long fault tests can miss the p99 of 2 s |
| [benchmark-design](benchmark-design.md) | Checking every answer at full load, and driving HBase with the same code |
| [baseline](baseline.md) | The first complete run, with which later measurements are compared |
