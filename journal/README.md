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
| [checks-of-0.2](checks-of-0.2.md) | The results of all independent checks before release 0.2.0 |
| [benchmark-design](benchmark-design.md) | Checking every answer at full load, and driving HBase with the same code |
| [baseline](baseline.md) | The first complete run, with which later measurements are compared |
| [backup-jobs](backup-jobs.md) | Backups as cluster jobs |
| [bulk-load](bulk-load.md) | Bulk load |
| [certificate-reloading](certificate-reloading.md) | Reloading certificates |
| [clock-regression-search](clock-regression-search.md) | A search for clock errors that are harmless only in 0.3.0 |
| [clock-rule-comparison](clock-rule-comparison.md) | A comparison of the clock rules with those of 0.3.0 |
| [confirmed-time](confirmed-time.md) | Proved downtimes and a confirmation replace pending clock steps |
| [coordinator-copy-votes-beside-its-original](coordinator-copy-votes-beside-its-original.md) | A coordinator on a copied directory voted beside its original |
| [coordinator-growth](coordinator-growth.md) | Growing the ensemble, and learning its addresses |
| [data-tools-test](data-tools-test.md) | A test of backup jobs and connectors |
| [diverged-coordinator-keeps-its-data](diverged-coordinator-keeps-its-data.md) | A diverged leader replaced the data of the other coordinators |
| [failover-measurement](failover-measurement.md) | Measuring failover and overload |
| [feature-levels](feature-levels.md) | Feature levels and rolling restarts |
| [history-and-coordinator-check](history-and-coordinator-check.md) | Independent check of histories and coordinators |
| [import-forms](import-forms.md) | Forms of real telemetry files, and URLs as paths |
| [independent-test-of-rights-and-upgrades](independent-test-of-rights-and-upgrades.md) | An independent test of rights, restarts and live settings |
| [kafka-sink](kafka-sink.md) | The Kafka Connect sink |
| [live-settings](live-settings.md) | Cluster-wide live settings |
| [old-clients](old-clients.md) | Clients of 0.1.0 and 0.2.0 are rejected |
| [older-coordinators-halt-the-cluster](older-coordinators-halt-the-cluster.md) | A file server that found older coordinators stopped only itself |
| [package-order](package-order.md) | Ordered packages |
| [rate-limits](rate-limits.md) | Rate limits and metrics per table |
| [rights-in-the-servers](rights-in-the-servers.md) | The servers enforce the rights of a gateway's clients |
| [spark-source](spark-source.md) | The Spark data source |
| [timestamp-units](timestamp-units.md) | Timestamps in a wrong unit |
| [cost-of-time-and-rights-redesigns](cost-of-time-and-rights-redesigns.md) | The cost of the redesigns of time, rights and coordinators |
| [recheck-of-rights-and-limits](recheck-of-rights-and-limits.md) | A second test of rights, and a test of rate limits |
| [backlog](backlog.md) | Draining a backlog |
| [columnar-blocks](columnar-blocks.md) | Columnar blocks |
| [control-plane-at-scale](control-plane-at-scale.md) | The control plane at ten times the design point |
| [coordination-without-sessions](coordination-without-sessions.md) | The coordination store without ZooKeeper's client |
| [dashboard-queries](dashboard-queries.md) | Dashboard queries |
| [erasure-coding](erasure-coding.md) | Erasure coding of old files |
| [failover-check](failover-check.md) | The check of the failover redesign |
| [health-policy](health-policy.md) | One health policy |
| [log-followers](log-followers.md) | Followers: no replay on the critical path |
| [relayed-file-calls](relayed-file-calls.md) | Relayed calls to unreachable file servers |
| [standby-master](standby-master.md) | A standby that follows the metadata log |
| [storage-and-query-check](storage-and-query-check.md) | Independent check of erasure coding, dashboard queries and columnar blocks |
| [throughput-mode](throughput-mode.md) | Fewer commits and wake-ups under heavy writes |
| [warm-starts](warm-starts.md) | Warm starts |
| [change-streams](change-streams.md) | Change streams |
| [coordinator-group-commit](coordinator-group-commit.md) | Batched calls and group commit at the coordinators |
| [failover-on-five-machines](failover-on-five-machines.md) | Followers and the health policy on five machines |
| [file-server-peak](file-server-peak.md) | The file servers' cost at the peak |
| [forwarded-appends](forwarded-appends.md) | The cost of a row on a lightly loaded server |
| [full-size-run](full-size-run.md) | The full size, after the failover and control plane redesigns |
| [main-job-cpu-time](main-job-cpu-time.md) | The second attempt to halve a row's CPU time |
| [replication](replication.md) | Replication |
| [restarts-under-load](restarts-under-load.md) | Restarts under load |
| [streams-and-replicas-check](streams-and-replicas-check.md) | A check of change streams, replicas and queries on real processes |
| [template-codec](template-codec.md) | A codec for rows that resemble their predecessors |
| [codec-and-group-commit-check](codec-and-group-commit-check.md) | A check of the template codec, forwarded appends and the group commit |
| [failover-stall](failover-stall.md) | The rest of a failover's stall |
| [scaling-c161bf2](scaling-c161bf2.md) | The full size at commit `c161bf2` |

## Bugs

One entry per bug. [Their fixes' cost](cost-of-correctness-fixes.md) was measured together.

- [After a power loss, one absent process stops service until an operator acts](absent-process-stops-service-after-power-loss.md)
- [Ambiguous clock errors lose cells](ambiguous-clock-errors.md)
- [The audit log omitted denied requests](audit-log-omits-denials.md)
- [An automatic merge removes a boundary just after a split has succeeded at it](automatic-merge-undoes-requested-split.md)
- [A write's backoff outlasts a range delete's lock](backoff-outlasts-range-lock.md)
- [Backup and restore fail on a healthy link of 8 Mbit/s](backup-fails-on-slow-link.md)
- [A verified backup with a boundary of 4,097 bytes did not restore](backup-with-long-boundary-does-not-restore.md)
- [One unreadable log page kept a coordinator out of the quorum](bad-sector-keeps-coordinator-out-of-quorum.md)
- [A bulk writer's timed-out mutation overwrites a later acknowledged one](bulk-writer-reorders-row-after-unknown-outcome.md)
- [Without a write quorum, `check` hung and the master ran out of heap](check-hangs-without-write-quorum.md)
- [`check` is ok while an upgraded cluster waits for absent hosts](check-is-ok-while-cluster-waits-for-clocks.md)
- [`check` passed while a log segment had no copy, or a referenced file was not sealed](check-misses-lost-segments-and-unsealed-files.md)
- [After two file servers were declared lost, `check` named neither](check-names-no-declared-file-server.md)
- [`check` named every file server as a source of an unavailable file](check-names-servers-without-the-file.md)
- [`check` misses a lost quorum if the coordinators still run](check-omits-lost-quorum-of-running-coordinators.md)
- [`check` reports 0 under-replicated files without counting](check-reports-zero-without-counting.md)
- [An open client never finds the owner after a cluster returns to a copy of its directories](client-never-finds-owner-after-rollback.md)
- [A client of an upgraded copy overwrites rows of the original](client-of-upgraded-copy-writes-to-original.md)
- [A new client of a 0.2.0 copy overwrites rows of the upgraded original](client-of-old-copy-writes-to-upgraded-original.md)
- [Concurrent restores fail on a healthy cluster](concurrent-restores-time-out.md)
- [A clock jump of 20 s erases every cell with an age limit](clock-jump-erases-cells.md)
- [A corrected clock jump merges protected split keys](clock-jump-merges-split-keys.md)
- [After a clock steps back, a millisecond table merges versions](clock-step-back-merges-versions.md)
- [Clones of a large table made the masters fail over repeatedly](clones-fill-master-heap.md)
- [A start replaced the authorities of an existing cluster](cluster-start-replaces-authorities.md)
- [After a restart and a rule change, a compaction returns an expired version](compaction-after-restart-returns-expired-version.md)
- [`table compact` succeeds without compacting a region that moves and returns](compaction-is-skipped-when-a-region-moves-and-returns.md)
- [The console says Healthy while the metadata limit rejects writes](console-is-healthy-at-metadata-limit.md)
- [The console omits events, and shows wrong rates, counts and latencies](console-states-untrue-things.md)
- [After a briefly full disk, coordinators lose all later transactions at their next restart](coordinator-appends-behind-a-partial-record.md)
- [A coordinator keeps a transaction that was never committed, and a flushed table becomes unreadable](coordinator-keeps-truncated-transactions.md)
- [A restarted coordinator counts an unsynced record as logged, and a power loss removes it](coordinator-never-syncs-its-previous-log.md)
- [After one failed fsync, a coordinator lacks records, and all replicas of their files are deleted](coordinator-rejoins-with-unlogged-transactions.md)
- [After one corrupt page or bit, a coordinator serves a tree that lacks records](coordinator-serves-a-diverged-tree.md)
- [The correction of a clock jump backdates an earlier rule change](corrected-clock-jump-reverts-earlier-expiry.md)
- [A corrupt last commit of the journal passed as a torn write](corrupt-last-commit-passes-as-torn.md)
- [A conditional write with a costly filter times out while its row is being written](costly-condition-starves-on-busy-row.md)
- [Recurring commit delays keep an isolated region server alive](commit-delays-hide-isolated-server.md)
- [A declaration during another coordinator's copy left no quorum](declaration-during-copy-leaves-no-quorum.md)
- [A late mount under running coordinators overwrote their real disks](late-mount-under-coordinators.md)
- [The recording of the ahead-of-time cache failed on busy CPUs](cache-training-fails-on-busy-cpus.md)
- [The steps for reverting an upgrade omitted the journal directories](upgrade-copy-omits-journals.md)
- [A follower that is blocked in a write to a dead leader joins no election](blocked-follower-joins-no-election.md)
- [A master that loses its region servers in turn keeps its term](partitioned-master-fences-every-server.md)
- [After a restart, deleting the newest version returns an expired one](delete-after-restart-returns-expired-version.md)
- [A denied undrop, clone or snapshot drop said that the snapshot did not exist](denial-reported-as-missing-snapshot.md)
- [A deposed server's lookup makes valid writes fail as invalid](deposed-server-lookup-reports-existing-family-as-unknown.md)
- [One start of the coordinators on empty directories deleted all replicas](empty-coordinators-delete-replicas.md)
- [A value that a table and its clone had both erased stayed on disk](erasure-misses-file-shared-with-clone.md)
- [The gateway retries an expired drop, and drops the recreated table](expired-drop-deletes-recreated-table.md)
- [A failed start kept its raised process counts](failed-start-keeps-process-counts.md)
- [A file server whose name had a slash ended repair and `check` permanently](file-server-name-with-slash-stops-repair.md)
- [The 100 ms test of a file server failure failed for one seed in six](file-server-test-measures-slow-coordinators.md)
- [The first start after 0.1.0 adopts a minority's clock](first-start-adopts-minority-clock.md)
- [One flipped bit in `acceptedEpoch` keeps a coordinator out of the quorum](flipped-epoch-bit-keeps-coordinator-out.md)
- [One coordinator on another cluster's directory stops the healthy ones for good](foreign-directory-stops-healthy-coordinators.md)
- [A loaded server was evicted and fenced as stalled](loaded-server-is-fenced-as-stalled.md)
- [The results of appends stayed on disk in an idle region](append-results-stay-on-disk.md)
- [Three file servers returned to earlier journal disks together, and left a table unreadable](earlier-journals-return-unchecked.md)
- [Two refusals of a file server's start named remedies that did not end them](start-refusals-outlast-their-remedies.md)
- [File servers returned from their mount points to old disks unchecked](file-servers-return-to-old-disks-unchecked.md)
- [File servers mixed their disks with the mount points beneath them](file-servers-write-to-the-wrong-mount.md)
- [One completely full file server kept every master from becoming active](full-file-server-cannot-be-fenced.md)
- [With full file servers, reads, `check` and `table drop --purge` hung](full-file-servers-stop-reads-and-purge.md)
- [One request with millions of entries killed the gateway, also from a client with no right](gateway-exits-on-request-with-many-fields.md)
- [One read of many large rows killed the gateway](gateway-read-of-large-rows-exhausts-heap.md)
- [Without masters, the gateway's shards that had no call yet failed all reads](gateway-shard-fails-without-masters.md)
- [Concurrent batches, or a backlog during an outage, killed or hung the gateway](gateway-write-backlog-exhausts-memory.md)
- [After many retention changes, one get stops all region servers](get-after-retention-changes-stops-region-servers.md)
- [Latency from the master reveals expired cells](heartbeat-latency-reveals-expired-cells.md)
- [A leading coordinator whose disk hangs stays ready, and a restart of another stops the quorum](hung-coordinator-stays-leader.md)
- [Import and export failed without an active master](import-and-export-need-a-master.md)
- [Import dropped one of two columns that name the same cell](import-drops-column-with-same-qualifier.md)
- [An import into a millisecond table lost versions](import-merges-versions.md)
- [Import misread a CSV header with a quoted line break](import-misreads-header-with-line-break.md)
- [A comma and a quote in a column's name made import trim every field](import-trims-values.md)
- [Import stored part of a row that it reported as not written](import-writes-part-of-rejected-row.md)
- [An incomplete journal move, or one start without its setting, lost the logs](incomplete-journal-move-loses-logs.md)
- [An incremental backup reused a corrupt file](incremental-backup-reuses-corrupt-file.md)
- [After an interrupted flush, a bulk writer reports success for rows that failed](interrupted-flush-hides-failed-rows.md)
- [A standby with an invalid block size was ready](invalid-block-size-passes-start.md)
- [A put whose key started with `-h` exited with 0 and wrote nothing](key-is-taken-for-help-option.md)
- [A flush commit over 64 MiB ended the term of every master](large-commit-ends-master-terms.md)
- [A legal large row cannot be read again, or updated](large-row-cannot-be-read-again.md)
- [Large rows exhaust the heap of a region server with several shards](large-rows-on-many-shards.md)
- [On full disks, one waiting write stops all reads of large rows](waiting-write-stops-reads-of-large-rows.md)
- [The last admitted large write takes the space for its own spill](large-write-takes-the-space-for-its-spill.md)
- [An Error from a failure listener hangs a bulk writer's close](listener-error-hangs-bulk-writer.md)
- [With long keys, a compaction exhausts the heap of every region server](long-keys-exhaust-heap-in-compaction.md)
- [A long error message turned NOT_FOUND or INVALID_ARGUMENT into INTERNAL](long-status-message-becomes-internal.md)
- [A transfer that takes 8 s never completes within a timeout of 30 s](long-transfer-never-completes.md)
- [One lost client machine blocked all reads of a gateway shard](lost-client-machine-blocks-gateway-reads.md)
- [A table of 256 families stalls its region server](many-families-stall-compaction-planning.md)
- [Without automatic compaction, the master stopped committing](metadata-region-is-never-compacted.md)
- [Mounting the data and journal devices in two steps made intact disks count as lost](mounting-in-two-steps-loses-disks.md)
- [A coordinator that was declared lost and moved was listed as down](moved-coordinator-is-listed-as-down.md)
- [No critical alert fires with two of three file servers down](no-critical-alert-without-file-server-quorum.md)
- [No tool named the file servers for which a master's activation waited](no-tool-names-servers-that-activation-reads.md)
- [Google's Node client read corrupt text from values above 1 MiB](node-client-reads-corrupt-text.md)
- [A read of Google's Node client that reached its deadline succeeded with rows missing](node-read-at-deadline-succeeds-without-rows.md)
- [A server of an old release joins an upgraded cluster and loses writes](old-server-joins-upgraded-cluster.md)
- [One absent ZooKeeper record deleted replicas, logs and files](one-absent-record-deletes-data.md)
- [Two processes with one name count as one](duplicate-names-hide-a-process.md)
- [A gateway of 0.1.0 that an upgrade has missed ignores a revocation](old-gateway-ignores-revocation.md)
- [A gateway counted as stopped once another machine had its address](reused-address-hides-a-gateway.md)
- [A serving gateway counted as down without its seeds](serving-gateway-counts-as-down.md)
- [A gateway served one cluster under the rights of another](gateway-enforces-rights-of-another-cluster.md)
- [A copy of a cluster waited for the original's processes](copy-waits-for-processes-of-original.md)
- [A gateway was ready before it had read the rights](gateway-is-ready-without-rights.md)
- [Running processes counted as stopped after the coordinators had moved](moved-coordinators-hide-running-processes.md)
- [A revocation ignored a gateway after a return to a copy](return-to-copy-hides-a-gateway.md)
- [A revocation ignored a duplicate gateway whose refresh had failed](failed-refresh-hides-a-duplicate-gateway.md)
- [A gateway that had exited blocked changes of rights](exited-gateway-blocks-changes-of-rights.md)
- [Coordinators that returned to an older copy lost the later rows](older-coordinators-lose-later-rows.md)
- [Oversized regions of one row stop all splits by size on their shard](one-row-regions-starve-splits.md)
- [A split stalls for over 2 s although every role has its quorum](overlapping-faults-prolong-failure-detection.md)
- [One oversized administrative request killed both masters](oversized-request-kills-masters.md)
- [A pattern with alternation selected the wrong rows](pattern-alternation-selects-wrong-rows.md)
- [The replay of large log entries exhausted the heap](replay-of-large-entries.md)
- [A server that reached only some file servers kept regions that it could not read](server-keeps-regions-that-it-cannot-read.md)
- [A flapping file server got healthy region servers drained and fenced](flapping-file-server-evicts-healthy-servers.md)
- [A restore soon after a clock correction returns expired cells](prompt-restore-returns-expired-cells.md)
- [Two of three region servers that reached no file server kept their regions](partitioned-majority-keeps-its-regions.md)
- [The drain of a partitioned server never ended](drain-of-partitioned-server-never-ends.md)
- [A stalled drain fenced a serving server whose log no new owner could reach](stalled-drain-fences-a-serving-server.md)
- [A working master resigned for a standby with the same partition](master-resigns-for-partitioned-standby.md)
- [The restart of a partitioned standby made the working master resign](master-resigns-for-starting-standby.md)
- [A drain moved a serving region to a target that could not read its files](drain-moves-region-away-from-its-files.md)
- [While every log waited for disk space, a dead server's regions got no owner](waiting-logs-prevent-takeover.md)
- [`check` forgot a region's unserved time at each new owner](check-forgets-unserved-time.md)
- [Congested file servers get healthy region servers fenced](congestion-gets-healthy-servers-fenced.md)
- [Pauses of all processes got the loaded server fenced](shared-pauses-fence-loaded-server.md)
- [After a downtime and a rule change, a time-range delete is rejected or erases hidden cells](provisional-rule-change-rejects-delete.md)
- [A put after the commit of a relaxed rule is subject to the old one](put-during-relaxation-is-expired.md)
- [A range compaction keeps a deleted value](range-compaction-keeps-deleted-value.md)
- [A range delete of one large row starts no compaction](range-delete-of-a-large-row-is-not-compacted.md)
- [Range deletes starve a table's flush, so a snapshot hangs and an undo snapshot lacks rows](range-deletes-starve-flush.md)
- [Without a coordinator quorum, reads of files that were not open yet failed](reads-fail-without-coordinator-quorum.md)
- [A recovering server regains more load than it can carry evenly](recovering-server-regains-too-much-load.md)
- [A recycled store file kept the end of a deleted one](recycled-file-keeps-deleted-bytes.md)
- [A refused clone or undrop has taken effect](refused-clone-takes-effect.md)
- [Batches that the gateway rejects keep their streams and exhaust the Java client's memory](rejected-batches-retain-client-memory.md)
- [Raising an age limit returned rows that reads had omitted](relaxed-age-limit-returns-expired-rows.md)
- [Removing a line from the host list made intact disks count as lost](renamed-file-servers-lose-intact-disks.md)
- [When a corrected clock error recurs, an increment overwrites a live counter](repeated-clock-error-overwrites-counter.md)
- [A client reads and overwrites a table of another cluster](request-reaches-another-cluster.md)
- [On full disks, one row of another table kept a purged table's log](purge-frees-no-log-space.md)
- [A requested split at an existing boundary was merged away](requested-split-at-existing-boundary-is-merged.md)
- [A plain restart expires the cells of a restored table](restart-expires-restored-cells.md)
- [On nearly full disks, a region server's restart stopped the reads of all its tables](restart-on-full-disks-stops-reads.md)
- [On low disks, the metadata region's full memtable stopped every commit](unflushed-metadata-stops-purge.md)
- [On full disks, a split or move stopped the reads of its range](split-on-full-disks-stops-reads.md)
- [On full disks, a rejected drain led to a takeover that exhausted the reserve](rejected-drain-exhausts-reserve.md)
- [After a downtime, a restarted region server rejects increments of later counters](restarted-server-rejects-increments.md)
- [A restore during a start returns expired cells](restore-before-time-confirmation.md)
- [A restore failed in an outage that was shorter than its timeout](restore-fails-within-its-timeout.md)
- [A restore loses live cells that its source table keeps](restore-loses-cells-that-source-keeps.md)
- [A restore returns expired cells if the clocks are, or were, behind](restore-misdates-rule-change.md)
- [A restore moves or overflows the timestamps of other tables](restore-moves-timestamps-of-other-tables.md)
- [A rule change after an upgrade from 0.1.0 rejects increments of expired counters](rule-change-after-upgrade-rejects-increments.md)
- [A counter that was written during a clock jump is not erased](result-from-clock-jump-is-not-erased.md)
- [After many retention changes, one scan gets servers declared dead](retention-changes-make-a-scan-stall-servers.md)
- [A retried `createSnapshot` recreated a snapshot that was dropped during the call](retried-snapshot-returns-after-drop.md)
- [A replaced coordinator returned and voted beside its replacement](replaced-coordinator-votes-beside-its-replacement.md)
- [A replacement coordinator waited for a connection of its dead predecessor](replacement-waits-for-dead-connection.md)
- [An old coordinator that returns during its move stops the quorum](returning-coordinator-stops-its-move.md)
- [A verified backup cannot be restored, because the master has grown its schema](revised-rule-history-blocks-restore.md)
- [A revoked client kept its access through a paused or cut-off process](revoked-client-keeps-access.md)
- [A lowered row size limit rejects a time-range delete](row-limit-rejects-time-range-delete.md)
- [After a restart and a rule change, absent rows reject increments](rule-change-after-restart-blocks-increments.md)
- [A scanner skips a page after its caller's timeout](scanner-skips-page-after-timeout.md)
- [A schema change returns before a dead server is fenced, and later writes are lost](schema-change-returns-before-dead-server-is-fenced.md)
- [The scrubber verified the page cache instead of the disk](scrubber-reads-the-page-cache.md)
- [A partial partition kept a range offline, because a seal insisted on an unacknowledged tail](seal-insists-on-unacknowledged-tail.md)
- [A second `declare-lost` gave up the only copy of the coordinators' records](second-declaration-discards-the-only-copy.md)
- [A server whose certificate has expired stays ready, and fails the calls that choose it as a seed](server-with-expired-certificate-stays-ready.md)
- [A server that reaches no coordinator keeps regions whose writes it rejects](server-without-coordinators-keeps-regions.md)
- [One caller's short deadline stalled the other callers of a client](short-deadline-stalls-other-callers.md)
- [Large values on a saturated link exhaust direct memory, and servers are declared dead in turn](slow-clients-exhaust-direct-memory.md)
- [A restarted server confirms a flush that it never made, and a snapshot lacks its rows](snapshot-misses-rows-of-restarted-server.md)
- [A coordinator never purged the snapshots that had filled its disk](snapshots-keep-coordinator-disk-full.md)
- [After a restart with 40,000 regions, splitting ranges served late](splits-settle-late-after-restart.md)
- [A stale space estimate admitted rows that no replay could spill](stale-space-estimate-admits-too-many-rows.md)
- [A standby is ready while no master is active](standby-is-ready-without-active-master.md)
- [One start without the data device emptied the journal into the mount point](start-without-data-device-empties-journal.md)
- [The only loaded server kept its regions while it paused repeatedly](repeatedly-paused-server-keeps-busy-region.md)
- [The only loaded server keeps its regions while it pauses repeatedly](repeatedly-paused-server-keeps-busy-region.md)
- [A delayed `DropRowRange` deleted rows that were written after its repetition](delayed-gateway-call-deletes-later-writes.md)
- [With TLS, an open console stays on an error page](tls-console-stays-on-error-page.md)
- [Transient read errors made file servers discard intact replicas](transient-read-errors-destroy-replicas.md)
- [A started copy of the directories destroys rows of the original](started-copy-destroys-rows-of-original.md)
- [A copy of the data directories, started at other addresses, destroyed rows of the original](started-copy-of-cluster-destroys-original-rows.md)
- [After a downtime, puts during a step back expire at the correction](step-back-after-restart-loses-new-puts.md)
- [A corrected step back returns expired cells permanently](step-back-at-finalization.md)
- [A corrected step back after a long downtime returns expired cells](step-back-after-long-downtime.md)
- [A corrected step back rejects increments of expired counters](corrected-step-back-rejects-increments.md)
- [A scan of stored keys ignored its filter, columns and time range](stored-keys-ignore-their-filter.md)
- [After a suspend, a master restart or a backup returns expired cells](suspend-returns-expired-cells.md)
- [A table id repeats after a return to a copy of the directories](table-id-repeats-after-rollback.md)
- [A server compacts under an old schema, and deletes rows that a relaxed age limit keeps](takeover-under-stale-schema-deletes-rows.md)
- [The tarball lacked the upgrade steps](tarball-lacks-changelog.md)
- [With TLS, a client gives up on a paused seed after 2 s instead of `connectTimeout`](tls-client-ignores-connect-timeout.md)
- [An undo snapshot is dropped while a file server restarts](undo-snapshot-is-evicted-while-a-file-server-restarts.md)
- [Undo snapshots filled the quota, and backups, restores and snapshots were rejected](undo-snapshots-block-backups.md)
- [A drop goes ahead while regions are unavailable, and undrop loses their writes](undrop-loses-writes-of-unavailable-regions.md)
- [After a purge, `table undrop` restores an older table](undrop-restores-an-older-table.md)
- [A leader that had missed a replacement admitted both processes](uninformed-leader-admits-replaced-coordinator.md)
- [One small batch with an unknown family killed the gateway](unknown-family-in-batch-kills-gateway.md)
- [After a corrected clock jump, failovers give unknown outcomes](unknown-outcomes-after-corrected-clock-jump.md)
- [After an upgrade from 0.1.0, expired cells count toward the row size limit](upgrade-counts-expired-cells-in-row-size.md)
- [Slow uploads keep a dead server's regions offline](slow-uploads-block-log-replay.md)
- [One client's unread streams make other clients' scans fail](unread-streams-block-other-scans.md)
- [One batch of small mutations exhausts the heap of every region server](write-batch-exhausts-heap.md)
- [The write right sufficed to delete all rows](write-right-deletes-all-rows.md)
- [After a server's pause, a put starts past its deadline](write-starts-after-its-deadline.md)
- [Writers never leave a partitioned, deposed server, because it reports an overload](writer-never-leaves-partitioned-server.md)
- [Writes reached another file server at the same address, which deleted them](writes-reach-another-file-server.md)
- [A cluster wrote to removed file servers that had joined another cluster](writes-reach-file-server-of-another-cluster.md)
