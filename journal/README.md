# Journal

The journal records how the design came about, with its measurements, failures and wrong guesses.
The figures are those of their time. [docs/](../docs/) describes the present.
[Targets](measurements/targets-of-0.4.md) gives each target of 0.4.0 as met or missed.

## Decisions

One entry per design decision: the problem, the options and their numbers.

| entry | subject |
| --- | --- |
| [absent-replicas](decisions/absent-replicas.md) | Why a seal waits for an absent replica, and the evidence that avoids the wait |
| [apply-before-durable](decisions/apply-before-durable.md) | Applying a write at once, and delaying the responses until it is durable |
| [background-decoding](decisions/background-decoding.md) | Decoding ahead of a long scan |
| [background-pacing](decisions/background-pacing.md) | Pacing flushes and compactions, a cache that grows, and what limits the main job |
| [backlog](decisions/backlog.md) | Draining a backlog |
| [backup-jobs](decisions/backup-jobs.md) | Backups as cluster jobs |
| [backup](decisions/backup.md) | Incremental backups of store files, and a restore that loads a snapshot |
| [benchmark-design](decisions/benchmark-design.md) | Checking every answer at full load, and driving HBase with the same code |
| [bigtable-gateway](decisions/bigtable-gateway.md) | Serving Google's clients through splits and failovers |
| [bounded-replay](decisions/bounded-replay.md) | A replay that spills to files instead of exhausting the heap |
| [buffers](decisions/buffers.md) | Pooled buffers, their ownership, and cheaper memtable inserts |
| [bulk-load](decisions/bulk-load.md) | Bulk load |
| [certificate-reloading](decisions/certificate-reloading.md) | Reloading certificates |
| [change-streams](decisions/change-streams.md) | Change streams |
| [client-retries](decisions/client-retries.md) | Deadlines, backoff and silent servers in the Java client |
| [cluster-map-at-scale](decisions/cluster-map-at-scale.md) | Sending the cluster map to 600 servers, and loading 400,000 regions |
| [cluster-time](decisions/cluster-time.md) | Why hosts that are down still count in the vote on the time |
| [codecs](decisions/codecs.md) | zstd, LZ4 or no compression, and the block size |
| [columnar-blocks](decisions/columnar-blocks.md) | Columnar blocks |
| [compaction-pacing](decisions/compaction-pacing.md) | A pace that follows the backlog, and the three causes of slow seconds |
| [concurrent-timeouts](decisions/concurrent-timeouts.md) | Overlapping the timeouts of a lost machine, the client's backlog, and restarts of dense machines |
| [confirmed-time](decisions/confirmed-time.md) | Proved downtimes and a confirmation replace pending clock steps |
| [console](decisions/console.md) | The health verdict, an hour of history, the heat map and slow requests, in bounded memory |
| [continuous-repair](decisions/continuous-repair.md) | Failed disks, the order of repair, and false reports of loss |
| [control-plane-at-scale](decisions/control-plane-at-scale.md) | The control plane at ten times the design point |
| [coordination-reads-and-failover](decisions/coordination-reads-and-failover.md) | Linearizable reads and fast failover on ZooKeeper |
| [coordination-without-sessions](decisions/coordination-without-sessions.md) | The coordination store without ZooKeeper's client |
| [coordinator-disk-guard](decisions/coordinator-disk-guard.md) | Keeping a coordinator with an empty or old disk from voting, the wait for an absent one, and moving one |
| [coordinator-group-commit](decisions/coordinator-group-commit.md) | Batched calls and group commit at the coordinators |
| [coordinator-growth](decisions/coordinator-growth.md) | Growing the ensemble, and learning its addresses |
| [copysets](decisions/copysets.md) | Few replica sets, placement by free space, and rebalancing |
| [cpu-scheduling](decisions/cpu-scheduling.md) | Work taken off the event loop, scheduling groups, a CPU for each loop, and shorter turns |
| [dashboard-queries](decisions/dashboard-queries.md) | Dashboard queries |
| [dense-machines](decisions/dense-machines.md) | Latency with 24 servers on a machine, local and delayed replicas, replays that shared one machine, and the CPU time of a start |
| [erasure-coding](decisions/erasure-coding.md) | Erasure coding of old files |
| [erasure](decisions/erasure.md) | Every copy of a deleted value, and the age limit that removes each |
| [expiry-and-tombstones](decisions/expiry-and-tombstones.md) | Time windows, wrong timestamps, and compactions that deletes trigger |
| [failover-stall](decisions/failover-stall.md) | The rest of a failover's stall |
| [failure-detection](decisions/failure-detection.md) | Heartbeats, master election and balancing |
| [fault-testing](decisions/fault-testing.md) | Fault injection and history checks on real processes |
| [feature-levels](decisions/feature-levels.md) | Feature levels and rolling restarts |
| [file-count-target](decisions/file-count-target.md) | Keeping files per region level while regions multiply |
| [file-fencing](decisions/file-fencing.md) | Fencing, sealing and repair of replicated files |
| [file-server-peak](decisions/file-server-peak.md) | The file servers' cost at the peak |
| [flush-and-replay](decisions/flush-and-replay.md) | Flushes under saturation, the replay after a crash, and splits by load |
| [forwarded-appends](decisions/forwarded-appends.md) | The cost of a row on a lightly loaded server |
| [health-policy](decisions/health-policy.md) | One health policy |
| [heap-sizing](decisions/heap-sizing.md) | A region server that ran out of heap, and the room that it has now |
| [import-export](decisions/import-export.md) | The CSV and JSON Lines formats |
| [import-forms](decisions/import-forms.md) | Forms of real telemetry files, and URLs as paths |
| [incident-feedback](decisions/incident-feedback.md) | Mechanisms that made incidents worse: the warm-up of a returning server, moves during replays, and failovers under CPU saturation |
| [kafka-sink](decisions/kafka-sink.md) | The Kafka Connect sink |
| [large-catalog](decisions/large-catalog.md) | `check` and a master failover with 650,000 files |
| [large-puts](decisions/large-puts.md) | Logging a 16 MiB put in fragments, between small writes |
| [large-rows](decisions/large-rows.md) | The row size limit, and the memory that large rows take |
| [lean-servers](decisions/lean-servers.md) | Collector pauses, compilers, the ahead-of-time cache and wake-ups of many small servers |
| [live-settings](decisions/live-settings.md) | Cluster-wide live settings |
| [log-followers](decisions/log-followers.md) | Followers: no replay on the critical path |
| [log-overload](decisions/log-overload.md) | Distinguishing an overloaded log from a failed one |
| [log-speed](decisions/log-speed.md) | The CPU and I/O cost of the log and the file service, against their roofline |
| [machine-loss](decisions/machine-loss.md) | What slowed the recovery from the loss of a machine |
| [main-job-cpu-time](decisions/main-job-cpu-time.md) | The second attempt to halve a row's CPU time |
| [many-regions-and-tables](decisions/many-regions-and-tables.md) | Bounded work for 50,000 regions, and flushes that tables share |
| [metadata-commits](decisions/metadata-commits.md) | Validating and group-committing changes to the metadata table |
| [monitoring](decisions/monitoring.md) | Metrics and the console, with no cost on the event loop |
| [moves-and-debt](decisions/moves-and-debt.md) | Batched moves, the hand-over of log entries, filling an empty server, and reads and compaction in reference debt |
| [multi-range-scans](decisions/multi-range-scans.md) | Many ranges with one request per server, in the client and the gateway |
| [network-limits](decisions/network-limits.md) | Why cores stay idle at high rates on many machines |
| [node-list](decisions/node-list.md) | Listing processes and ending a wait for one, without a quorum or an active master |
| [old-clients](decisions/old-clients.md) | Clients of 0.1.0 and 0.2.0 are rejected |
| [one-event-loop](decisions/one-event-loop.md) | Why one thread owns all protocol state of a process, and later of a [shard](decisions/shards.md) |
| [order-without-sequence-numbers](decisions/order-without-sequence-numbers.md) | Ordering mutations by source position, and receipts for every operation |
| [other-workloads](decisions/other-workloads.md) | Large values, ascending keys, scans, and the main job through a gateway or with TLS |
| [overload](decisions/overload.md) | Deadlines, send windows, shedding whole batches, and fair shares |
| [package-order](decisions/package-order.md) | Ordered packages |
| [peak-rate](decisions/peak-rate.md) | Pinning, compaction pauses and large chunks, against the slow seconds at 400,000 rows/s |
| [process-sizing](decisions/process-sizing.md) | Garbage collectors, heap sizes and start time |
| [range-delete](decisions/range-delete.md) | Range tombstones in the region record, and why references are not cut |
| [rate-limits](decisions/rate-limits.md) | Rate limits and metrics per table |
| [read-coalescing](decisions/read-coalescing.md) | Concurrent gets and short scans that share requests |
| [read-path](decisions/read-path.md) | The block cache, the collector and the JIT compiler on reads |
| [recovery-time](decisions/recovery-time.md) | Where a recovery's time went, held refusals, warming a new JVM, and false detections |
| [region-merge](decisions/region-merge.md) | Merging two regions in one commit, and which regions merge automatically |
| [relaxed-retention](decisions/relaxed-retention.md) | Revealing no overwritten value when a retention rule is relaxed |
| [relayed-file-calls](decisions/relayed-file-calls.md) | Relayed calls to unreachable file servers |
| [repair-rate](decisions/repair-rate.md) | A repair rate that grows with the cluster, and a scrubber with a deadline |
| [replica-format](decisions/replica-format.md) | Pages, checksums and disk I/O of a replica |
| [replica-pacing](decisions/replica-pacing.md) | Slowing flushes and compactions to the third replica |
| [replication](decisions/replication.md) | Replication |
| [request-scheduling](decisions/request-scheduling.md) | The time budget of the event loop, and requests that took servers down |
| [resource-plateaus](decisions/resource-plateaus.md) | What grew in the soak, and the bounds that replaced it |
| [restarts-under-load](decisions/restarts-under-load.md) | Restarts under load |
| [rights-in-the-servers](decisions/rights-in-the-servers.md) | The servers enforce the rights of a gateway's clients |
| [rpc-transport](decisions/rpc-transport.md) | Framing, buffers and timeouts on Netty, instead of gRPC |
| [security](decisions/security.md) | Mutual TLS, rights, and their measured cost |
| [series-index](decisions/series-index.md) | Why a dashboard read opened every file, and bounds for each series |
| [settled-receipts](decisions/settled-receipts.md) | Leaving out the receipts that no retry can need |
| [shaded-client](decisions/shaded-client.md) | One client jar that works beside HBase's |
| [shards](decisions/shards.md) | Several event loops in one region server, against pipelining one loop's work |
| [shared-journal](decisions/shared-journal.md) | One group-committed journal for all logs on a file server |
| [shared-memtable](decisions/shared-memtable.md) | One memtable per server and table, flushed into one packed file |
| [simulation](decisions/simulation.md) | The deterministic simulation, and the bugs that it found |
| [slow-servers](decisions/slow-servers.md) | Weights that follow latency and saturation, the fencing of a stalled server, the slow start of a new process, and larger hand-overs |
| [snapshots](decisions/snapshots.md) | Snapshots as copies of region records, and an undo that loses no write |
| [spark-source](decisions/spark-source.md) | The Spark data source |
| [split-guards](decisions/split-guards.md) | Merging a byte about once while regions split |
| [stampede](decisions/stampede.md) | Releasing 50,000 clients with stale locations at once |
| [standby-master](decisions/standby-master.md) | A standby that follows the metadata log |
| [stop-reservations-and-write-fairness](decisions/stop-reservations-and-write-fairness.md) | Stop reservations, fair write memory in gateways, and pruning during a restore |
| [storage-engine](decisions/storage-engine.md) | The memtable, store files and compaction |
| [store-file-recycling](decisions/store-file-recycling.md) | Why freeing disk blocks delayed commits |
| [template-codec](decisions/template-codec.md) | A codec for rows that resemble their predecessors |
| [test-runner](decisions/test-runner.md) | Parallel test jobs, cheaper schedules, and the causes of flaky runs |
| [throughput-mode](decisions/throughput-mode.md) | Fewer commits and wake-ups under heavy writes |
| [time-interval](decisions/time-interval.md) | Unconfirmed time has no irreversible effect |
| [timestamp-units](decisions/timestamp-units.md) | Timestamps in a wrong unit |
| [unpacking](decisions/unpacking.md) | When to rewrite a packed file |
| [warm-starts](decisions/warm-starts.md) | Warm starts |
| [warm-up](decisions/warm-up.md) | Why the first reads stalled writes too, and the requests that a region server runs at its start |
| [weighted-semaphore-and-error-reasons](decisions/weighted-semaphore-and-error-reasons.md) | One weighted semaphore, and typed error reasons |
| [write-ahead-log](decisions/write-ahead-log.md) | Group commit, read barriers and segment rolls |
| [write-linger](decisions/write-linger.md) | Combining a busy client's single-row writes |

## Measurements

Benchmark runs, soaks and independent checks.

| entry | subject |
| --- | --- |
| [baseline](measurements/baseline.md) | The first complete run, with which later measurements are compared |
| [checks-after-0.4](measurements/checks-after-0.4.md) | The independent checks of the fixes after 0.4.0, and the leads that nobody has tried |
| [checks-of-0.2](measurements/checks-of-0.2.md) | The results of all independent checks before release 0.2.0 |
| [checks-of-0.4](measurements/checks-of-0.4.md) | Independent checks of 0.4.0: upgrades, outside APIs, bulk load and promises |
| [clock-regression-search](measurements/clock-regression-search.md) | A search for clock errors that are harmless only in 0.3.0 |
| [clock-rule-comparison](measurements/clock-rule-comparison.md) | A comparison of the clock rules with those of 0.3.0 |
| [codec-and-group-commit-check](measurements/codec-and-group-commit-check.md) | A check of the template codec, forwarded appends and the group commit |
| [combined-history-check](measurements/combined-history-check.md) | Recorded histories with all new features together |
| [comparison-0.4](measurements/comparison-0.4.md) | Version 0.4 against HBase, Cassandra and the first working version |
| [cost-of-correctness-fixes](measurements/cost-of-correctness-fixes.md) | What the fixes after 0.2.0 cost the main job |
| [cost-of-fixes-after-0.4](measurements/cost-of-fixes-after-0.4.md) | What the fixes after 0.4.0 cost the main job |
| [cost-of-time-and-rights-redesigns](measurements/cost-of-time-and-rights-redesigns.md) | The cost of the redesigns of time, rights and coordinators |
| [data-tools-test](measurements/data-tools-test.md) | A test of backup jobs and connectors |
| [failover-check](measurements/failover-check.md) | The check of the failover redesign |
| [failover-measurement](measurements/failover-measurement.md) | Measuring failover and overload |
| [failover-of-0.4](measurements/failover-of-0.4.md) | The failovers of 0.4.0 against 0.3.0 |
| [failover-on-five-machines](measurements/failover-on-five-machines.md) | Followers and the health policy on five machines |
| [failure-catalog](measurements/failure-catalog.md) | Public bugs of other stores, and the test that would find each here |
| [fault-scenarios-before-0.4](measurements/fault-scenarios-before-0.4.md) | Fault scenarios of 0.3.0, and of 0.4.0 during its development |
| [full-size-run](measurements/full-size-run.md) | The full size, after the failover and control plane redesigns |
| [hbase-comparisons](measurements/hbase-comparisons.md) | The comparisons of versions 0.1 to 0.3 with HBase |
| [history-and-coordinator-check](measurements/history-and-coordinator-check.md) | Independent check of histories and coordinators |
| [hundred-days](measurements/hundred-days.md) | 100 days of data |
| [independent-checks](measurements/independent-checks.md) | Checks of version 0.1 by models that had written none of the code |
| [independent-test-of-rights-and-upgrades](measurements/independent-test-of-rights-and-upgrades.md) | An independent test of rights, restarts and live settings |
| [interface-throughput](measurements/interface-throughput.md) | Throughput of the clients, connectors, streams and backups |
| [manual-check](measurements/manual-check.md) | A check of the manual by a new reader |
| [merge-and-snapshot-check](measurements/merge-and-snapshot-check.md) | An independent check of merges, snapshots and range deletes, and why long fault tests can miss the p99 of 2 s |
| [performance-0.1](measurements/performance-0.1.md) | The runs of the main job that led to the redesign of the write path |
| [plateau-of-resources](measurements/plateau-of-resources.md) | Whether files per region and the master's heap level off |
| [recheck-of-rights-and-limits](measurements/recheck-of-rights-and-limits.md) | A second test of rights, and a test of rate limits |
| [scaling-0.1](measurements/scaling-0.1.md) | Version 0.1 on 600 servers, and its moves, stampedes, reference debt, 10 GiB split and 400,000 regions |
| [scaling-c161bf2](measurements/scaling-c161bf2.md) | The full size at commit `c161bf2` |
| [separate-machines](measurements/separate-machines.md) | Testing with real power losses and partitions |
| [soak-of-0.4](measurements/soak-of-0.4.md) | An hour of the main job with faults |
| [soaks](measurements/soaks.md) | Finding leaks by sampling resources in long runs |
| [storage-and-query-check](measurements/storage-and-query-check.md) | Independent check of erasure coding, dashboard queries and columnar blocks |
| [streams-and-replicas-check](measurements/streams-and-replicas-check.md) | A check of change streams, replicas and queries on real processes |
| [sustained-rate](measurements/sustained-rate.md) | The sustained rate of 0.4.0 |
| [targets-of-0.4](measurements/targets-of-0.4.md) | The targets of 0.4.0 |
| [ten-times-the-design-point](measurements/ten-times-the-design-point.md) | Ten times the design point |
| [write-path-check](measurements/write-path-check.md) | An independent check of the journal, shards and the upgrade under 46 power losses |

## Bugs

One entry per bug: its trigger, its cause and the fix.

- [After a power loss, one absent process stops service until an operator acts](bugs/absent-process-stops-service-after-power-loss.md)
- [A master without file servers keeps its term for up to 640 s](bugs/activation-without-file-servers-keeps-term.md)
- [Admitted schemas filled the master's heap, and the cluster did not start again](bugs/admitted-schemas-fill-master-heap.md)
- [`max-age=6M` is six minutes](bugs/age-limit-in-months-is-minutes.md)
- [An aggregate of a long series exceeds the message limit](bugs/aggregate-of-long-series-exceeds-message.md)
- [An aggregate of a wide row got every region server declared dead](bugs/aggregate-of-wide-row-gets-server-declared-dead.md)
- [An aggregate reader ends without most of its groups](bugs/aggregate-reader-skips-groups-after-timeout.md)
- [`table alter` printed another command's undo snapshot](bugs/alter-prints-undo-snapshot-of-other-command.md)
- [Ambiguous clock errors lose cells](bugs/ambiguous-clock-errors.md)
- [The results of appends stayed on disk in an idle region](bugs/append-results-stay-on-disk.md)
- [The audit log omitted denied requests](bugs/audit-log-omits-denials.md)
- [The audit log omitted `node check-stop` and some denied commands](bugs/audit-log-omits-denied-commands.md)
- [An automatic merge removes a boundary just after a split has succeeded at it](bugs/automatic-merge-undoes-requested-split.md)
- [A write's backoff outlasts a range delete's lock](bugs/backoff-outlasts-range-lock.md)
- [A backup copied a shard that was wrong under valid page checksums](bugs/backup-copies-a-differing-shard.md)
- [Backup and restore fail on a healthy link of 8 Mbit/s](bugs/backup-fails-on-slow-link.md)
- [A backup job that starts in an outage of the store fails after 15 s](bugs/backup-job-fails-early-in-outage.md)
- [A backup of a replica in its first copy lacks most rows](bugs/backup-of-copying-replica-lacks-rows.md)
- [A backup reused a corrupt object, and prune removed the last intact backup](bugs/backup-reuses-object-that-is-corrupt-under-its-etag.md)
- [A backup reused an object that the store could not read](bugs/backup-reuses-unreadable-object.md)
- [A backup succeeded although its directory was detached meanwhile](bugs/backup-succeeds-after-directory-is-detached.md)
- [A verified backup with a boundary of 4,097 bytes did not restore](bugs/backup-with-long-boundary-does-not-restore.md)
- [One unreadable log page kept a coordinator out of the quorum](bugs/bad-sector-keeps-coordinator-out-of-quorum.md)
- [A follower that is blocked in a write to a dead leader joins no election](bugs/blocked-follower-joins-no-election.md)
- [A bulk import prunes a large row by an outdated version limit](bugs/bulk-import-prunes-by-outdated-version-limit.md)
- [A bulk import failed on cells that later records replace](bugs/bulk-import-rejects-replaced-cells.md)
- [A bulk writer's timed-out mutation overwrites a later acknowledged one](bugs/bulk-writer-reorders-row-after-unknown-outcome.md)
- [Under a rate limit, `import` and Spark fail, and the Kafka sink resends](bugs/bulk-writers-fail-under-rate-limit.md)
- [A server dies of SIGILL with the ahead-of-time cache of another CPU](bugs/cache-of-other-cpu-crashes-server.md)
- [The recording of the ahead-of-time cache failed on busy CPUs](bugs/cache-training-fails-on-busy-cpus.md)
- [A rebuilt file counted as under-replicated while a cached record listed its shard as pending](bugs/cached-pending-shard-counts-as-under-replicated.md)
- [Backups of a chained replica went wrong beside processes of 0.4.0](bugs/chained-replica-backups-beside-release-0.4.md)
- [The last replica of a chain diverges after a change of a version limit](bugs/chained-replica-diverges-after-rule-change.md)
- [The last replica of a chain reports missing writes as complete](bugs/chained-replica-ignores-first-hop.md)
- [With a change stream, the metadata grew with the square of the splits](bugs/change-files-grow-with-square-of-splits.md)
- [Stalled change consumers ended the gateway, and a catch-up failed partitions](bugs/change-pages-escape-gateway-memory.md)
- [A change reader refuses a valid token after a restart of the masters](bugs/change-reader-refuses-token-of-newer-schema.md)
- [A change reader skips changes after `completeOnTimeout`](bugs/change-reader-skips-changes-after-timeout.md)
- [After a move, flushed changes cannot be read without a quorum](bugs/change-reads-fail-without-quorum.md)
- [With a change stream, a crashed server's regions stayed offline on full disks](bugs/change-stream-doubles-spill.md)
- [With a change stream, a cut-off master fences every region server](bugs/change-stream-makes-cut-off-master-fence-all-servers.md)
- [A gateway change stream without a start skips changes after an early retry](bugs/change-stream-without-start-skips-changes-after-retry.md)
- [A request for a change token fails after its table or stream was replaced](bugs/change-token-request-fails-after-stream-is-replaced.md)
- [A change with millions of cells exhausted the gateway's heap](bugs/change-with-many-cells-exhausts-gateway-heap.md)
- [Changes expire at once if half of the hosts start late](bugs/changes-expire-without-clock-majority.md)
- [The changes of a table with few writes never expire](bugs/changes-of-quiet-table-never-expire.md)
- [`changes` stores a start time that it refuses](bugs/changes-stores-refused-start-time.md)
- [After a power loss, the token of `changes` is ahead of its output file](bugs/changes-token-outlives-output-file.md)
- [`changes` stores a token past changes that are still in a pipe](bugs/changes-token-passes-unread-changes.md)
- [`check` forgot a region's unserved time at each new owner](bugs/check-forgets-unserved-time.md)
- [Without a write quorum, `check` hung and the master ran out of heap](bugs/check-hangs-without-write-quorum.md)
- [`check` is ok while an upgraded cluster waits for absent hosts](bugs/check-is-ok-while-cluster-waits-for-clocks.md)
- [`check` is silent while puts wait for a clock majority](bugs/check-is-silent-without-clock-majority.md)
- [`check` passed while a log segment had no copy, or a referenced file was not sealed](bugs/check-misses-lost-segments-and-unsealed-files.md)
- [`check` is ok after a failover, and beside an open segment without a copy](bugs/check-misses-unserved-region-and-open-segment.md)
- [After two file servers were declared lost, `check` named neither](bugs/check-names-no-declared-file-server.md)
- [`check` named every file server as a source of an unavailable file](bugs/check-names-servers-without-the-file.md)
- [`check` misses a lost quorum if the coordinators still run](bugs/check-omits-lost-quorum-of-running-coordinators.md)
- [`check` reports 0 under-replicated files without counting](bugs/check-reports-zero-without-counting.md)
- [An open client never finds the owner after a cluster returns to a copy of its directories](bugs/client-never-finds-owner-after-rollback.md)
- [Clients and commands never leave a server whose certificate has expired](bugs/client-never-leaves-server-with-expired-certificate.md)
- [A new client of a 0.2.0 copy overwrites rows of the upgraded original](bugs/client-of-old-copy-writes-to-upgraded-original.md)
- [A client of an upgraded copy overwrites rows of the original](bugs/client-of-upgraded-copy-writes-to-original.md)
- [A client without any right filled a gateway's memory](bugs/client-without-rights-fills-gateway-memory.md)
- [A clock error confirms itself, and erases rows](bugs/clock-error-confirms-itself.md)
- [A clock jump of 20 s erases every cell with an age limit](bugs/clock-jump-erases-cells.md)
- [A corrected clock jump merges protected split keys](bugs/clock-jump-merges-split-keys.md)
- [A skew of 2 s blocks scans after the loss of a host](bugs/clock-skew-blocks-scans-after-host-loss.md)
- [After a clock steps back, a millisecond table merges versions](bugs/clock-step-back-merges-versions.md)
- [Clones of a large table made the masters fail over repeatedly](bugs/clones-fill-master-heap.md)
- [A closed segment counted as usable, so a log closed its last one too](bugs/closed-segment-counts-as-usable.md)
- [A start replaced the authorities of an existing cluster](bugs/cluster-start-replaces-authorities.md)
- [`cluster stop` succeeds without stopping, after a rename](bugs/cluster-stop-misses-renamed-cluster.md)
- [Recurring commit delays keep a region server alive that cannot call the coordinators](bugs/commit-delays-hide-isolated-server.md)
- [`--start-time 20260922` is read as microseconds](bugs/compact-date-is-read-as-microseconds.md)
- [After a restart and a rule change, a compaction returns an expired version](bugs/compaction-after-restart-returns-expired-version.md)
- [`table compact` succeeds without compacting a region that moves and returns](bugs/compaction-is-skipped-when-a-region-moves-and-returns.md)
- [`complete_until` is minutes old if a server has many regions of replicas](bugs/complete-until-lags-with-many-regions.md)
- [`complete_until` stops while a replica's region is on a server of 0.4.0](bugs/complete-until-stops-on-old-region-server.md)
- [Concurrent aggregates exhausted the gateway's heap](bugs/concurrent-aggregates-exhaust-gateway-heap.md)
- [Eight backup jobs ended every master](bugs/concurrent-backup-jobs-exhaust-master-heap.md)
- [Concurrent loads ended a region server with many shards](bugs/concurrent-loads-exhaust-heap.md)
- [Two concurrent `replication create` calls leave a replica that never follows](bugs/concurrent-replication-create-breaks-replica.md)
- [Concurrent restores fail on a healthy cluster](bugs/concurrent-restores-time-out.md)
- [`clock confirm` confirms a time that it has not shown](bugs/confirmation-applies-to-unseen-time.md)
- [Congested file servers get healthy region servers fenced](bugs/congestion-gets-healthy-servers-fenced.md)
- [The console says Healthy while the metadata limit rejects writes](bugs/console-is-healthy-at-metadata-limit.md)
- [The console showed wrong counts, a false forecast and no splits after a failover](bugs/console-shows-wrong-figures.md)
- [The console omits events, and shows wrong rates, counts and latencies](bugs/console-states-untrue-things.md)
- [After a briefly full disk, coordinators lose all later transactions at their next restart](bugs/coordinator-appends-behind-a-partial-record.md)
- [A coordinator on a copied directory voted beside its original](bugs/coordinator-copy-votes-beside-its-original.md)
- [A coordinator keeps a transaction that was never committed, and a flushed table becomes unreadable](bugs/coordinator-keeps-truncated-transactions.md)
- [A restarted coordinator counts an unsynced record as logged, and a power loss removes it](bugs/coordinator-never-syncs-its-previous-log.md)
- [After one failed fsync, a coordinator lacks records, and all replicas of their files are deleted](bugs/coordinator-rejoins-with-unlogged-transactions.md)
- [After one corrupt page or bit, a coordinator serves a tree that lacks records](bugs/coordinator-serves-a-diverged-tree.md)
- [Replicas and restores expire the cells that their source has extended](bugs/copies-lack-lifetime-extensions.md)
- [A copy of a cluster writes the original's backup](bugs/copy-of-cluster-resumes-backup-job.md)
- [A copy of a replica's cluster reports to the source as the replica](bugs/copy-of-replica-cluster-reports-to-source.md)
- [A copy of a cluster waited for the original's processes](bugs/copy-waits-for-processes-of-original.md)
- [The correction of a clock jump backdates an earlier rule change](bugs/corrected-clock-jump-reverts-earlier-expiry.md)
- [A corrected step back rejects increments of expired counters](bugs/corrected-step-back-rejects-increments.md)
- [A corrupt last commit of the journal passed as a torn write](bugs/corrupt-last-commit-passes-as-torn.md)
- [A conditional write with a costly filter times out while its row is being written](bugs/costly-condition-starves-on-busy-row.md)
- [Without a clock majority, a get with a costly filter returns an expired cell](bugs/costly-filter-returns-expired-cell.md)
- [`createTable` fails while many other tables are dropped](bugs/creation-fails-beside-many-drops.md)
- [A region server that is declared dead without a quorum of coordinators stops serving](bugs/dead-verdict-without-quorum-stops-regions.md)
- [A declaration during another coordinator's copy left no quorum](bugs/declaration-during-copy-leaves-no-quorum.md)
- [A delayed `DropRowRange` deleted rows that were written after its repetition](bugs/delayed-gateway-call-deletes-later-writes.md)
- [A delayed prune deleted the files of a later, verified backup](bugs/delayed-prune-deletes-files-of-later-backup.md)
- [After a restart, deleting the newest version returns an expired one](bugs/delete-after-restart-returns-expired-version.md)
- [A denied undrop, clone or snapshot drop said that the snapshot did not exist](bugs/denial-reported-as-missing-snapshot.md)
- [A deposed master fails directory backups and restores](bugs/deposed-master-fails-directory-backup.md)
- [A deposed master fences every healthy region server](bugs/deposed-master-fences-healthy-servers.md)
- [A deposed server's lookup makes valid writes fail as invalid](bugs/deposed-server-lookup-reports-existing-family-as-unknown.md)
- [A derived record kept reads on a corrupt replica until the quorum returned](bugs/derived-record-keeps-reads-on-a-corrupt-replica.md)
- [A replica that differs under valid page checksums is never replaced](bugs/differing-replica-is-never-replaced.md)
- [A discarded stream stays on the disks if the stream is enabled again at once](bugs/discarded-stream-stays-after-reenabling.md)
- [A diverged leader replaced the data of the other coordinators](bugs/diverged-coordinator-keeps-its-data.md)
- [A drain moved a serving region to a target that could not read its files](bugs/drain-moves-region-away-from-its-files.md)
- [The drain of a partitioned server never ended](bugs/drain-of-partitioned-server-never-ends.md)
- [`table drop --purge` asks nothing if its output is piped](bugs/drop-does-not-ask-if-output-is-piped.md)
- [Two processes with one name count as one](bugs/duplicate-names-hide-a-process.md)
- [An earlier `end_time` moved a change token back](bugs/earlier-end-time-moves-change-token-back.md)
- [Three file servers returned to earlier journal disks together, and left a table unreadable](bugs/earlier-journals-return-unchecked.md)
- [A file server whose disk returned empty stayed unready](bugs/emptied-disk-needs-manual-restart.md)
- [`delete-range --end ''` deletes to the end of the table](bugs/empty-bound-deletes-to-end-of-table.md)
- [One start of the coordinators on empty directories deleted all replicas](bugs/empty-coordinators-delete-replicas.md)
- [A value that a table and its clone had both erased stayed on disk](bugs/erasure-misses-file-shared-with-clone.md)
- [A gateway that had exited blocked changes of rights](bugs/exited-gateway-blocks-changes-of-rights.md)
- [The gateway retries an expired drop, and drops the recreated table](bugs/expired-drop-deletes-recreated-table.md)
- [A grant that has timed out restores a revoked right](bugs/expired-grant-restores-revoked-right.md)
- [An expired range delete removes the rows of a later load](bugs/expired-range-delete-removes-later-load.md)
- [`export` continues on a full disk, and hides the cause](bugs/export-continues-on-full-disk.md)
- [A revocation ignored a duplicate gateway whose refresh had failed](bugs/failed-refresh-hides-a-duplicate-gateway.md)
- [A failed start kept its raised process counts](bugs/failed-start-keeps-process-counts.md)
- [A failing recording of the cache delays every start by 5 minutes](bugs/failing-cache-recording-delays-every-start.md)
- [The fault test could accept a diverged coordinator](bugs/fault-test-accepts-diverged-coordinator.md)
- [A fenced server definitely denied a right that had been granted](bugs/fenced-server-denies-granted-right.md)
- [A file server whose name had a slash ended repair and `check` permanently](bugs/file-server-name-with-slash-stops-repair.md)
- [Without a quorum of coordinators, a pause of two file servers stopped all requests until the quorum returned](bugs/file-server-pause-stops-reads-without-quorum.md)
- [A file server stayed failed after a temporary blank mount](bugs/file-server-stays-failed-after-blank-mount.md)
- [The 100 ms test of a file server failure failed for one seed in six](bugs/file-server-test-measures-slow-coordinators.md)
- [File servers returned from their mount points to old disks unchecked](bugs/file-servers-return-to-old-disks-unchecked.md)
- [File servers mixed their disks with the mount points beneath them](bugs/file-servers-write-to-the-wrong-mount.md)
- [`upgrade finalize` ignores outdated processes that are down](bugs/finalization-ignores-processes-that-are-down.md)
- [A first load reports its own rows as skipped](bugs/first-load-reports-its-rows-as-skipped.md)
- [The first start after 0.1.0 adopts a minority's clock](bugs/first-start-adopts-minority-clock.md)
- [A flapping file server got healthy region servers drained and fenced](bugs/flapping-file-server-evicts-healthy-servers.md)
- [One flipped bit in `acceptedEpoch` keeps a coordinator out of the quorum](bugs/flipped-epoch-bit-keeps-coordinator-out.md)
- [One coordinator on another cluster's directory stops the healthy ones for good](bugs/foreign-directory-stops-healthy-coordinators.md)
- [One completely full file server kept every master from becoming active](bugs/full-file-server-cannot-be-fenced.md)
- [With full file servers, reads, `check` and `table drop --purge` hung](bugs/full-file-servers-stop-reads-and-purge.md)
- [A gateway served one cluster under the rights of another](bugs/gateway-enforces-rights-of-another-cluster.md)
- [One request with millions of entries killed the gateway, also from a client with no right](bugs/gateway-exits-on-request-with-many-fields.md)
- [A gateway was ready before it had read the rights](bugs/gateway-is-ready-without-rights.md)
- [One read of many large rows killed the gateway](bugs/gateway-read-of-large-rows-exhausts-heap.md)
- [Without masters, the gateway's shards that had no call yet failed all reads](bugs/gateway-shard-fails-without-masters.md)
- [Concurrent batches, or a backlog during an outage, killed or hung the gateway](bugs/gateway-write-backlog-exhausts-memory.md)
- [After many retention changes, one get stops all region servers](bugs/get-after-retention-changes-stops-region-servers.md)
- [With a nested rule, every alteration takes an undo snapshot](bugs/harmless-alter-takes-undo-snapshot.md)
- [Latency from the master reveals expired cells](bugs/heartbeat-latency-reveals-expired-cells.md)
- [A held update starts after its deadline, and replaces a later put](bugs/held-update-starts-after-deadline.md)
- [A leading coordinator whose disk hangs stays ready, and a restart of another stops the quorum](bugs/hung-coordinator-stays-leader.md)
- [Import and export failed without an active master](bugs/import-and-export-need-a-master.md)
- [An import or a Spark write continues in a new table of the same name](bugs/import-continues-in-replaced-table.md)
- [Import dropped one of two columns that name the same cell](bugs/import-drops-column-with-same-qualifier.md)
- [An import into a millisecond table lost versions](bugs/import-merges-versions.md)
- [`import` stores values under the wrong columns after a changed header](bugs/import-misassigns-columns-after-changed-header.md)
- [Import misread a CSV header with a quoted line break](bugs/import-misreads-header-with-line-break.md)
- [An import misreported skipped rows and unknown outcomes](bugs/import-reports-skipped-rows-as-imported.md)
- [`import` stores a record with an unquoted delimiter in the wrong columns](bugs/import-shifts-fields-if-last-column-is-empty.md)
- [`import` stops at a row whose values equal column names](bugs/import-stops-at-row-that-resembles-header.md)
- [`import` stores a repeated header as a row](bugs/import-stores-repeated-header-as-row.md)
- [A comma and a quote in a column's name made import trim every field](bugs/import-trims-values.md)
- [`import` writes part of an exported CSV row](bugs/import-writes-part-of-exported-csv-row.md)
- [Import stored part of a row that it reported as not written](bugs/import-writes-part-of-rejected-row.md)
- [An incomplete journal move, or one start without its setting, lost the logs](bugs/incomplete-journal-move-loses-logs.md)
- [An increment overwrites a live counter with an explicit timestamp](bugs/increment-overwrites-hidden-counter.md)
- [After a step back, an increment revives an expired counter](bugs/increment-revives-expired-counter.md)
- [An incremental backup reused a corrupt file](bugs/incremental-backup-reuses-corrupt-file.md)
- [Interleaved uploads exhaust the gateway's direct memory](bugs/interleaved-uploads-exhaust-gateway-direct-memory.md)
- [After an interrupted flush, a bulk writer reports success for rows that failed](bugs/interrupted-flush-hides-failed-rows.md)
- [A standby with an invalid block size was ready](bugs/invalid-block-size-passes-start.md)
- [A joining file server ignores a witness whose own join has ended](bugs/join-ignores-completed-witness.md)
- [A joining file server was listed as full](bugs/joining-file-server-is-listed-as-full.md)
- [A put whose key started with `-h` exited with 0 and wrote nothing](bugs/key-is-taken-for-help-option.md)
- [A lagging replica drops a family before it has the earlier writes](bugs/lagging-replica-drops-family-early.md)
- [A lagging replica has no rule for a family that its source has dropped](bugs/lagging-replica-loses-rule-of-dropped-family.md)
- [A large backup job blocks every later job](bugs/large-backup-job-blocks-restore.md)
- [A flush commit over 64 MiB ended the term of every master](bugs/large-commit-ends-master-terms.md)
- [Under a byte limit, one load file or page blocked the whole table](bugs/large-request-under-byte-limit-blocks-table.md)
- [A legal large row cannot be read again, or updated](bugs/large-row-cannot-be-read-again.md)
- [Large rows exhaust the heap of a region server with several shards](bugs/large-rows-on-many-shards.md)
- [A large update or selection takes quadratic time to build](bugs/large-update-takes-quadratic-time-to-build.md)
- [The last admitted large write takes the space for its own spill](bugs/large-write-takes-the-space-for-its-spill.md)
- [A late checksum record lets a backup reuse a copy that is being deleted](bugs/late-checksum-record-revives-pruned-copy.md)
- [A late write of the empty lock commits a backup without its files](bugs/late-empty-lock-write-commits-backup-without-files.md)
- [A backup succeeded without its files, after another cluster's prune](bugs/late-manifest-lacks-pruned-files.md)
- [A late mount under running coordinators overwrote their real disks](bugs/late-mount-under-coordinators.md)
- [A load that was never repeated fails halfway](bugs/later-file-of-load-is-rejected-as-repetition.md)
- [A leader with a flipped bit kept sending a snapshot that was discarded](bugs/leader-repeats-corrupt-snapshot.md)
- [An Error from a failure listener hangs a bulk writer's close](bugs/listener-error-hangs-bulk-writer.md)
- [A load beside an append was acknowledged and never read](bugs/load-beside-append-is-never-read.md)
- [A load beside a few large rows blocks writes](bugs/load-beside-large-rows-blocks-writes.md)
- [A load stayed half applied because of an unrelated row](bugs/load-is-rejected-for-unrelated-row.md)
- [A load undoes a write that followed its deadline](bugs/load-undoes-write-after-its-deadline.md)
- [A loaded server was evicted and fenced as stalled](bugs/loaded-server-is-fenced-as-stalled.md)
- [A log started without a segment, and no master could become active again](bugs/log-starts-without-segment.md)
- [With long keys, a compaction exhausts the heap of every region server](bugs/long-keys-exhaust-heap-in-compaction.md)
- [A long error message turned NOT_FOUND or INVALID_ARGUMENT into INTERNAL](bugs/long-status-message-becomes-internal.md)
- [A transfer that takes 8 s never completes within a timeout of 30 s](bugs/long-transfer-never-completes.md)
- [One lost client machine blocked all reads of a gateway shard](bugs/lost-client-machine-blocks-gateway-reads.md)
- [One lost response failed a backup job](bugs/lost-response-fails-backup-job.md)
- [A lower `master.undo-period` drops undo snapshots before their listed expiry](bugs/lower-undo-period-drops-snapshots-early.md)
- [Malformed JSON was aggregated](bugs/malformed-json-is-aggregated.md)
- [A table of 256 families stalls its region server](bugs/many-families-stall-compaction-planning.md)
- [A master whose large packets reach no region server keeps its term](bugs/master-keeps-term-behind-mtu-black-hole.md)
- [A master without region servers keeps its term beside an unregistered one](bugs/master-keeps-term-beside-unregistered-server.md)
- [A master keeps its term although its only region server cannot write](bugs/master-keeps-term-with-only-a-stalled-server.md)
- [A pause of the master during a suspend of other hosts extends lifetimes](bugs/master-pause-during-suspend-extends-lifetimes.md)
- [A pause of the master extends lifetimes while another host is off](bugs/master-pause-extends-lifetimes-while-host-is-off.md)
- [A working master resigned for a standby with the same partition](bugs/master-resigns-for-partitioned-standby.md)
- [The restart of a partitioned standby made the working master resign](bugs/master-resigns-for-starting-standby.md)
- [Masters of two releases rewrote the list of nodes every second](bugs/masters-of-two-releases-rewrite-node-list.md)
- [Time that some clock has measured becomes a lifetime extension](bugs/measured-pause-extends-lifetimes.md)
- [A merge expires an unread oldest change token](bugs/merge-expires-oldest-token.md)
- [A merged region rejected every write](bugs/merged-region-rejects-all-writes.md)
- [Without automatic compaction, the master stopped committing](bugs/metadata-region-is-never-compacted.md)
- [Mounting the data and journal devices in two steps made intact disks count as lost](bugs/mounting-in-two-steps-loses-disks.md)
- [A coordinator that was declared lost and moved was listed as down](bugs/moved-coordinator-is-listed-as-down.md)
- [Running processes counted as stopped after the coordinators had moved](bugs/moved-coordinators-hide-running-processes.md)
- [A timestamp in nanoseconds hides every later write](bugs/nanoseconds-hide-later-writes.md)
- [A new master stalled shard repair while a file server ran 0.4.0](bugs/new-master-stalls-repair-on-old-file-servers.md)
- [A new term restores a pause that never happened](bugs/new-term-restores-false-pause.md)
- [No critical alert fires with two of three file servers down](bugs/no-critical-alert-without-file-server-quorum.md)
- [No tool named the file servers for which a master's activation waited](bugs/no-tool-names-servers-that-activation-reads.md)
- [Google's Node client read corrupt text from values above 1 MiB](bugs/node-client-reads-corrupt-text.md)
- [A read of Google's Node client that reached its deadline succeeded with rows missing](bugs/node-read-at-deadline-succeeds-without-rows.md)
- [A file server started on an old copy although another disk was lost](bugs/old-copy-starts-beside-a-lost-disk.md)
- [A gateway of 0.1.0 that an upgrade has missed ignores a revocation](bugs/old-gateway-ignores-revocation.md)
- [A master of 0.4.0 drops the lifetime extensions for good](bugs/old-master-drops-lifetime-extensions.md)
- [`--change-retention` succeeded on an old cluster, and enabled no stream](bugs/old-master-ignores-change-retention.md)
- [A master of 0.4.0 ignores the time that a confirmation states](bugs/old-master-ignores-stated-time.md)
- [A server of an old release joins an upgraded cluster and loses writes](bugs/old-server-joins-upgraded-cluster.md)
- [A region server of 0.4.0 returned a replica's rows to earlier states during a repeated copy](bugs/old-server-replays-changes-during-copy.md)
- [Older coordinators deleted files that the current ones needed](bugs/older-coordinators-delete-current-files.md)
- [A file server that found older coordinators stopped only itself](bugs/older-coordinators-halt-the-cluster.md)
- [Coordinators that returned to an older copy lost the later rows](bugs/older-coordinators-lose-later-rows.md)
- [Older coordinators destroyed the state of file servers that they did not list](bugs/older-coordinators-miss-added-file-servers.md)
- [One absent ZooKeeper record deleted replicas, logs and files](bugs/one-absent-record-deletes-data.md)
- [One host's boot clock moves all timestamps](bugs/one-boot-clock-moves-timestamps.md)
- [Oversized regions of one row stop all splits by size on their shard](bugs/one-row-regions-starve-splits.md)
- [One slow disk failed backups of healthy files](bugs/one-slow-disk-fails-backups.md)
- [One wrong clock stops writes and reads](bugs/one-wrong-clock-stops-requests.md)
- [An undeclared outage of four of eight servers fills the other disks](bugs/outage-of-four-servers-fills-the-other-disks.md)
- [An outage of two file servers filled the other disks](bugs/outage-of-two-servers-fills-the-other-disks.md)
- [A split stalls for over 2 s although every role has its quorum](bugs/overlapping-faults-prolong-failure-detection.md)
- [One oversized administrative request killed both masters](bugs/oversized-request-kills-masters.md)
- [A row that outgrows its limit leaves a load file half applied](bugs/oversized-row-leaves-load-half-applied.md)
- [A reboot of some hosts needs `clock confirm`](bugs/partial-reboot-leaves-time-unconfirmed.md)
- [A partition of 60 regions ended with a `CloseStream`](bugs/partition-of-60-regions-is-closed.md)
- [Two of three region servers that reached no file server kept their regions](bugs/partitioned-majority-keeps-its-regions.md)
- [A master that loses its region servers in turn fences all of them, and keeps its term](bugs/partitioned-master-fences-every-server.md)
- [Partitioned masters depose each other, never resign, or fence every server](bugs/partitioned-masters-depose-each-other-and-fence-all-servers.md)
- [A pattern with alternation selected the wrong rows](bugs/pattern-alternation-selects-wrong-rows.md)
- [After a pause, the next master waits for file servers that were already down](bugs/pause-blocks-next-master.md)
- [A master that is cut off fences all region servers after its own pause](bugs/paused-cut-off-master-fences-all-servers.md)
- [A region server backdates changes after a pause of its virtual machine](bugs/paused-region-server-backdates-changes.md)
- [A region server backdates puts after a pause of its virtual machine](bugs/paused-region-server-backdates-puts.md)
- [A planned switch loses writes after a corrected clock jump](bugs/planned-switch-loses-writes-after-clock-jump.md)
- [A reader's lock file with mode 0600 blocks `prune`](bugs/private-reader-lock-blocks-prune.md)
- [A promoted replica lacks cells that moved through a family which it never had](bugs/promoted-replica-lacks-cells-of-skipped-family.md)
- [A promotion during a repeated copy omits rows from before `complete_until`](bugs/promotion-during-repeated-copy-omits-rows.md)
- [A promotion or restore during a wrong jump keeps its extension](bugs/promotion-keeps-extension-of-wrong-jump.md)
- [A restore soon after a clock correction returns expired cells](bugs/prompt-restore-returns-expired-cells.md)
- [No correction of the clocks ends a proved pause](bugs/proved-lag-outlasts-clock-correction.md)
- [After a downtime and a rule change, a time-range delete is rejected or erases hidden cells](bugs/provisional-rule-change-rejects-delete.md)
- [Prune could not run in a full store](bugs/prune-cannot-run-in-full-store.md)
- [`prune` misses a running restore](bugs/prune-misses-reader.md)
- [A prune removed the backup that a restore was reading](bugs/prune-removes-backup-during-restore.md)
- [On full disks, one row of another table kept a purged table's log](bugs/purge-frees-no-log-space.md)
- [A put after the commit of a relaxed rule is subject to the old one](bugs/put-during-relaxation-is-expired.md)
- [With correct clocks, puts just after a suspend expire at once](bugs/puts-after-resume-expire.md)
- [Puts under clocks that are behind expire at the correction](bugs/puts-expire-when-clocks-are-corrected.md)
- [A resumed SQL query or a Spark read continues in a new table of the same name](bugs/query-continues-in-replaced-table.md)
- [A query of a missing table succeeded](bugs/query-of-missing-table-succeeds.md)
- [A queued backup job copied a later table of the same name](bugs/queued-backup-copies-later-table.md)
- [Regions stayed in a rack without their files, if the other rack had two file servers](bugs/rack-of-two-file-servers-strands-regions.md)
- [A range compaction keeps a deleted value](bugs/range-compaction-keeps-deleted-value.md)
- [A range delete of one large row starts no compaction](bugs/range-delete-of-a-large-row-is-not-compacted.md)
- [A range delete starts after its deadline, and removes later puts](bugs/range-delete-starts-after-deadline.md)
- [A range delete locks its keys while it waits for a throttled flush](bugs/range-delete-waits-for-throttled-flush.md)
- [Range deletes starve a table's flush, so a snapshot hangs and an undo snapshot lacks rows](bugs/range-deletes-starve-flush.md)
- [A load or range delete succeeds although it was divided between two tables](bugs/range-write-succeeds-across-two-tables.md)
- [A rate-limited scan with a short timeout retries without a delay](bugs/rate-limited-read-ignores-retry-delay.md)
- [A client with `read` falsifies the replication status at the source](bugs/reader-falsifies-replication-status.md)
- [The lock file of another user's interrupted `verify` blocks `prune`](bugs/reader-lock-of-other-user-blocks-prune.md)
- [With correct clocks, reads and increments just after a suspend use expired cells](bugs/reads-after-resume-return-expired-cells.md)
- [Without a coordinator quorum, a file whose current record was not loaded was unreadable](bugs/reads-fail-without-a-current-record.md)
- [Without a coordinator quorum, reads of files that were not open yet failed](bugs/reads-fail-without-coordinator-quorum.md)
- [After a cluster had shrunk, reads failed without a coordinator quorum](bugs/reads-fail-without-quorum-after-a-shrink.md)
- [A recovering server regains more load than it can carry evenly](bugs/recovering-server-regains-too-much-load.md)
- [A recycled store file kept the end of a deleted one](bugs/recycled-file-keeps-deleted-bytes.md)
- [A refused clone or undrop has taken effect](bugs/refused-clone-takes-effect.md)
- [A file server behind a rejecting firewall gets no relay](bugs/refused-file-server-gets-no-relay.md)
- [A refused promotion leaves the replica stopped](bugs/refused-promotion-stops-replica.md)
- [A region never moves to its files if the racks' region servers are partitioned too](bugs/region-never-moves-across-partitioned-racks.md)
- [A slew of a region server's host proves a pause](bugs/region-server-slew-proves-pause.md)
- [A region stays on a server that reaches no copy of its files](bugs/region-stays-in-rack-without-its-files.md)
- [Batches that the gateway rejects keep their streams and exhaust the Java client's memory](bugs/rejected-batches-retain-client-memory.md)
- [On full disks, a rejected drain led to a takeover that exhausted the reserve](bugs/rejected-drain-exhausts-reserve.md)
- [A rejected `replication create` leaves a change stream on the source](bugs/rejected-replication-create-enables-stream.md)
- [Raising an age limit returned rows that reads had omitted](bugs/relaxed-age-limit-returns-expired-rows.md)
- [The remedy for a refused snapshot could erase the only intact coordinator](bugs/remedy-erases-the-intact-coordinator.md)
- [A removed authority's server connections kept every right](bugs/removed-authority-keeps-server-connections.md)
- [Removing a line from the host list made intact disks count as lost](bugs/renamed-file-servers-lose-intact-disks.md)
- [Repair overwrote both correct replicas after transient read errors](bugs/repair-overwrites-correct-replicas-after-read-errors.md)
- [Repair replaced two correct replicas with copies of a wrong one](bugs/repair-spreads-a-differing-replica.md)
- [When a corrected clock error recurs, an increment overwrites a live counter](bugs/repeated-clock-error-overwrites-counter.md)
- [A repeated load applied twice, and undid later writes](bugs/repeated-load-applies-twice.md)
- [A retried prune reported that it had removed nothing](bugs/repeated-prune-reports-no-removed-backup.md)
- [A repeated `replication create` reports the state from before it](bugs/repeated-replication-create-reports-stale-state.md)
- [The only loaded server kept its regions while it paused repeatedly](bugs/repeatedly-paused-server-keeps-busy-region.md)
- [A replaced coordinator returned and voted beside its replacement](bugs/replaced-coordinator-votes-beside-its-replacement.md)
- [A backup that replaces copies fails a running restore](bugs/replaced-copies-fail-running-restore.md)
- [A replacement coordinator waited for a connection of its dead predecessor](bugs/replacement-waits-for-dead-connection.md)
- [The replay of large log entries exhausted the heap at every restart](bugs/replay-of-large-entries.md)
- [A replica keeps the extension of a jump that its source has undone](bugs/replica-keeps-extension-of-corrected-jump.md)
- [A replica lacked a row while it copied again under a tighter rule](bugs/replica-lacks-row-beside-repeated-copy.md)
- [`lag_ms` is too low during a catch-up](bugs/replica-lag-is-too-low.md)
- [A replica misses a relaxation that was reverted](bugs/replica-misses-reverted-relaxation.md)
- [On a slow link, a replica's copy never ends](bugs/replica-never-finishes-copy-on-slow-link.md)
- [A replica never follows a source that has a new cluster id behind the same seeds](bugs/replica-never-follows-source-with-moved-coordinators.md)
- [A replica of large values exhausts its region server's heap](bugs/replica-of-large-values-exhausts-heap.md)
- [A copy omits the cells that an unconfirmed clock jump hides](bugs/replica-omits-cells-hidden-by-unconfirmed-time.md)
- [A replica's row outgrows the row limit, and its region servers run out of heap](bugs/replica-row-outgrows-limit.md)
- [A client reads and overwrites a table of another cluster](bugs/request-reaches-another-cluster.md)
- [A requested split at an existing boundary was merged away](bugs/requested-split-at-existing-boundary-is-merged.md)
- [A restart soon after a pause of the master dates puts ahead](bugs/restart-after-master-pause-sets-time-ahead.md)
- [A plain restart expires the cells of a restored table](bugs/restart-expires-restored-cells.md)
- [On nearly full disks, a region server's restart stopped the reads of all its tables](bugs/restart-on-full-disks-stops-reads.md)
- [After a restart of the cluster, two servers replay each log](bugs/restart-replays-logs-twice.md)
- [After a downtime, a restarted region server rejects increments of later counters](bugs/restarted-server-rejects-increments.md)
- [A restore during a start returns expired cells](bugs/restore-before-time-confirmation.md)
- [A restore failed as if without effect, although its table existed](bugs/restore-fails-although-table-exists.md)
- [A restore failed in an outage that was shorter than its timeout](bugs/restore-fails-within-its-timeout.md)
- [A restore accepted formats that its cluster had not enabled](bugs/restore-ignores-feature-level.md)
- [A restore loses live cells that its source table keeps](bugs/restore-loses-cells-that-source-keeps.md)
- [A restore returns expired cells if the clocks are, or were, behind](bugs/restore-misdates-rule-change.md)
- [A restore moves or overflows the timestamps of other tables](bugs/restore-moves-timestamps-of-other-tables.md)
- [A restore reports a copy that is being replaced as missing](bugs/restore-reads-copy-that-is-being-replaced.md)
- [The retries of a restore filled the file servers' disks](bugs/restore-retries-fill-file-servers.md)
- [A restore under slow clocks drops a lifetime extension](bugs/restore-under-slow-clocks-drops-extension.md)
- [A counter that was written during a clock jump is not erased](bugs/result-from-clock-jump-is-not-erased.md)
- [A resumed job made an old snapshot the newest backup](bugs/resumed-backup-ranks-above-later-one.md)
- [A resumed bulk import applies twice after a family was dropped](bugs/resumed-import-applies-twice-after-family-drop.md)
- [A resumed bulk import applies twice if its rows have changed](bugs/resumed-import-applies-twice-after-record-turns-bad.md)
- [A resumed import counts earlier rows as its own](bugs/resumed-import-counts-earlier-rows.md)
- [A master that resumes sets the region servers' time back](bugs/resumed-master-sets-time-back.md)
- [A resumed pruning removed backups that were added after its start](bugs/resumed-prune-removes-later-backups.md)
- [After many retention changes, one scan gets servers declared dead](bugs/retention-changes-make-a-scan-stall-servers.md)
- [A retried `createSnapshot` recreated a snapshot that was dropped during the call](bugs/retried-snapshot-returns-after-drop.md)
- [A token and a replica miss a return to a copy that was taken after a downgrade](bugs/return-to-copy-after-downgrade-is-missed.md)
- [A revocation ignored a gateway after a return to a copy](bugs/return-to-copy-hides-a-gateway.md)
- [An old coordinator that returns during its move stops the quorum](bugs/returning-coordinator-stops-its-move.md)
- [A returning coordinator made a healthy replacement leave the quorum](bugs/returning-peer-supersedes-replacement.md)
- [After the loss of two of ten file servers, repair filled the disks and stalled](bugs/returns-to-replicas-fill-the-disks.md)
- [A gateway counted as stopped once another machine had its address](bugs/reused-address-hides-a-gateway.md)
- [A reused load id blocks the resumption of its first load](bugs/reused-load-id-blocks-resumption.md)
- [A verified backup cannot be restored, because the master has grown its schema](bugs/revised-rule-history-blocks-restore.md)
- [After a growth, two copies of the rights counted as a majority](bugs/revocation-misses-coordinators-after-growth.md)
- [A revoked client kept its access through a paused or cut-off process](bugs/revoked-client-keeps-access.md)
- [A revoked client read the console's row keys without a quorum](bugs/revoked-client-reads-console-without-quorum.md)
- [A root program that kept writing took the whole reserve, and purges hung](bugs/root-writer-drains-the-reserve.md)
- [A lowered row size limit rejects a time-range delete](bugs/row-limit-rejects-time-range-delete.md)
- [After a restart and a rule change, absent rows reject increments](bugs/rule-change-after-restart-blocks-increments.md)
- [A rule change after an upgrade from 0.1.0 rejects increments of expired counters](bugs/rule-change-after-upgrade-rejects-increments.md)
- [`node declare-lost` accepts a coordinator of the serving quorum](bugs/running-coordinator-is-declared-lost.md)
- [A scan fails for an outage that has ended](bugs/scan-fails-for-outage-that-has-ended.md)
- [A scanner skips a page after its caller's timeout](bugs/scanner-skips-page-after-timeout.md)
- [A schema change on a master that is cut off fences all region servers](bugs/schema-change-on-cut-off-master-fences-all-servers.md)
- [A schema change returns before a dead server is fenced, and later writes are lost](bugs/schema-change-returns-before-dead-server-is-fenced.md)
- [The scrubber verified the page cache instead of the disk](bugs/scrubber-reads-the-page-cache.md)
- [A partial partition kept a range offline, because a seal insisted on an unacknowledged tail](bugs/seal-insists-on-unacknowledged-tail.md)
- [A second `declare-lost` gave up the only copy of the coordinators' records](bugs/second-declaration-discards-the-only-copy.md)
- [The second replica of a chain is promoted between interleaved retention versions](bugs/second-replica-is-promoted-between-retention-versions.md)
- [Running time confirms clocks that booted behind, and their correction expires puts](bugs/self-confirmed-boot-behind-expires-puts.md)
- [A server that reached only some file servers kept regions that it could not read](bugs/server-keeps-regions-that-it-cannot-read.md)
- [A server whose certificate has expired stays ready, and fails the calls that choose it as a seed](bugs/server-with-expired-certificate-stays-ready.md)
- [A server that reaches no coordinator keeps regions whose writes it rejects](bugs/server-without-coordinators-keeps-regions.md)
- [A serving gateway counted as down without its seeds](bugs/serving-gateway-counts-as-down.md)
- [Hedges of shard reads made gets time out on a busy link](bugs/shard-hedges-saturate-a-busy-link.md)
- [Shard repair stopped while two of ten file servers were dead](bugs/shard-repair-stops-with-two-dead-servers.md)
- [Pauses of all processes got the loaded server fenced](bugs/shared-pauses-fence-loaded-server.md)
- [One caller's short deadline stalled the other callers of a client](bugs/short-deadline-stalls-other-callers.md)
- [The Kafka sink commits valid records that a replica has rejected](bugs/sink-commits-records-that-replica-rejects.md)
- [The Kafka sink resends no failed row under steady traffic](bugs/sink-delays-resend-under-steady-traffic.md)
- [The Kafka sink commits past a record whose dead letter has failed](bugs/sink-drops-record-when-dead-letter-fails.md)
- [The Kafka sink drops a value whose JSON type differs from its schema's](bugs/sink-drops-value-of-wrong-json-type.md)
- [An outage exhausts the heap of the Kafka sink's worker](bugs/sink-exhausts-worker-heap-in-outage.md)
- [The Kafka sink fails if a pause interrupts an assignment](bugs/sink-fails-after-interrupted-assignment.md)
- [A late request of the Kafka sink outlives the task's membership](bugs/sink-late-request-outlives-membership.md)
- [The Kafka sink mixes two records with the same key and timestamp](bugs/sink-mixes-records-with-same-timestamp.md)
- [The Kafka sink rejects doubles that RapidJSON has printed](bugs/sink-rejects-doubles-with-inexact-last-digit.md)
- [The Kafka sink rejects a real `-1`, and stores a changed one after a cast](bugs/sink-rejects-number-beside-unstored-one.md)
- [The Kafka sink rejects a raw value for a JSON schema in its text](bugs/sink-rejects-raw-value-after-router.md)
- [The Kafka sink rejects a record for a key that ValueToKey has replaced](bugs/sink-rejects-record-for-replaced-key.md)
- [The Kafka sink rejects a correct 0 or false beside a dropped field of the wrong type](bugs/sink-rejects-zero-beside-dropped-field.md)
- [The Kafka sink stores an unpaired surrogate as `?`](bugs/sink-replaces-unpaired-surrogate.md)
- [The Kafka sink skips 500 records if it is resumed during a rebalance](bugs/sink-skips-records-after-resume-in-rebalance.md)
- [The Kafka sink stalls after a resume with a full buffer](bugs/sink-stalls-after-resume-with-full-buffer.md)
- [The Kafka sink stores a schema default that the converter has changed](bugs/sink-stores-changed-schema-default.md)
- [The Kafka sink stores a converted default in place of a discarded value](bugs/sink-stores-converted-default.md)
- [The Kafka sink stores one field's digits in another](bugs/sink-stores-digits-of-other-field.md)
- [The Kafka sink stores `18446744073709551615` as `-1`](bugs/sink-stores-other-number-than-record.md)
- [The Kafka sink stores a record of which the converter has skipped bytes](bugs/sink-stores-record-with-unread-bytes.md)
- [The Kafka sink stores the time of a number that the converter has changed](bugs/sink-stores-time-of-changed-number.md)
- [The Kafka sink stores what the converter has cast to a declared type](bugs/sink-stores-value-cast-to-declared-type.md)
- [The Kafka sink writes nothing while commits are slow](bugs/sink-writes-nothing-with-slow-commits.md)
- [The Kafka sink swaps two records with the same key and timestamp](bugs/sink-writes-rows-of-revoked-partition.md)
- [A slew of the master's clock erases a proved pause](bugs/slew-of-master-erases-proved-pause.md)
- [A time service that slews the clocks erases cells early](bugs/slewed-clocks-erase-cells.md)
- [A correction in many steps expires puts early](bugs/slewed-correction-drops-lifetime-extensions.md)
- [Large values on a saturated link exhaust direct memory, and servers are declared dead in turn](bugs/slow-clients-exhaust-direct-memory.md)
- [A file server's slow clock hides a pause of the region server](bugs/slow-clock-hides-pause.md)
- [Slow uploads keep a dead server's regions offline](bugs/slow-uploads-block-log-replay.md)
- [Small loads starve a large one under a byte limit](bugs/small-loads-starve-large-one.md)
- [A small file-server.max-queued-size stopped flushes](bugs/small-queue-setting-stops-flushes.md)
- [A snapshot or backup lacks a row if a family is dropped meanwhile](bugs/snapshot-loses-row-beside-table-alter.md)
- [A restarted server confirms a flush that it never made, and a snapshot lacks its rows](bugs/snapshot-misses-rows-of-restarted-server.md)
- [A retried `createSnapshot` recreated its snapshot after 512 other drops](bugs/snapshot-returns-after-many-drops.md)
- [A coordinator never purged the snapshots that had filled its disk](bugs/snapshots-keep-coordinator-disk-full.md)
- [Some boots with clocks that are behind extend no lifetime](bugs/some-boots-behind-extend-no-lifetime.md)
- [Spark ignores the options of a statement](bugs/spark-ignores-options-of-statement.md)
- [A running Spark job fails while its seed restarts](bugs/spark-job-fails-while-seed-restarts.md)
- [Spark jobs stay refused while ingest keeps a table's timestamps ahead](bugs/spark-job-refused-while-ingest-keeps-lead.md)
- [Spark misreads two columns whose names differ only in case](bugs/spark-misreads-columns-that-differ-in-case.md)
- [Spark reads `72F` as 72.0](bugs/spark-reads-unfit-text-as-number.md)
- [A Spark query failed if two string literals differed only in invalid UTF-8](bugs/spark-rejects-literals-with-invalid-utf8.md)
- [After a corrected clock jump, a Spark write is lost or hides later puts](bugs/spark-write-lost-after-corrected-clock-jump.md)
- [A wrong clock on Spark's driver discards writes](bugs/spark-write-lost-with-wrong-driver-clock.md)
- [On full disks, a split or move stopped the reads of its range](bugs/split-on-full-disks-stops-reads.md)
- [A split within thousands of range deletes times out](bugs/split-within-range-deletes-times-out.md)
- [After a restart with 40,000 regions, splitting ranges served late](bugs/splits-settle-late-after-restart.md)
- [A stale space estimate admitted rows that no replay could spill](bugs/stale-space-estimate-admits-too-many-rows.md)
- [A stalled drain fenced a serving server whose log no new owner could reach](bugs/stalled-drain-fences-a-serving-server.md)
- [Splits and merges stall for over 2 s in 9-minute fault tests](bugs/stalls-in-long-fault-tests.md)
- [A standalone Kafka worker exits if it starts during an outage](bugs/standalone-worker-exits-in-outage.md)
- [A standby is ready while no master is active](bugs/standby-is-ready-without-active-master.md)
- [`deploy/start-host` succeeds although no process starts](bugs/start-host-succeeds-without-processes.md)
- [Two refusals of a file server's start named remedies that did not end them](bugs/start-refusals-outlast-their-remedies.md)
- [A start time from before the stream omits changes without an error](bugs/start-time-before-stream-omits-changes.md)
- [One start without the data device emptied the journal into the mount point](bugs/start-without-data-device-empties-journal.md)
- [A started copy of the directories destroys rows of the original](bugs/started-copy-destroys-rows-of-original.md)
- [A copy of the data directories, started at other addresses, destroyed rows of the original](bugs/started-copy-of-cluster-destroys-original-rows.md)
- [A server's own background threads silence it on busy CPUs](bugs/starved-threads-delay-safepoints.md)
- [A true stated time dismisses a real pause](bugs/stated-time-dismisses-real-pause.md)
- [A corrected step back after a long downtime returns expired cells](bugs/step-back-after-long-downtime.md)
- [After a downtime, puts during a step back expire at the correction](bugs/step-back-after-restart-loses-new-puts.md)
- [A corrected step back returns expired cells permanently](bugs/step-back-at-finalization.md)
- [`node check-stop` allows the stop of the coordinator that connects the other two](bugs/stop-check-allows-stop-of-bridging-coordinator.md)
- [`node check-stop` allows the stop of a master whose successor cannot serve](bugs/stop-check-allows-stop-of-master-without-successor.md)
- [`node check-stop` allows the stop of the only coordinator that the masters reach](bugs/stop-check-allows-stop-of-only-reachable-coordinator.md)
- [`node check-stop` forgot the reservation of a paused node](bugs/stop-check-forgets-reservation-of-paused-node.md)
- [`node check-stop` ignored a firewall on the coordinators' ZooKeeper ports](bugs/stop-check-ignores-blocked-quorum-ports.md)
- [`node check-stop` takes a firewall's refusal for an exit](bugs/stop-check-takes-firewall-refusal-for-exit.md)
- [`node check-stop` allows a stop that ends all service](bugs/stop-check-trusts-missing-heartbeats.md)
- [`node check-stop` allows the stop of the only master that reaches the file servers](bugs/stop-check-trusts-standby-without-file-servers.md)
- [Repeated stop checks refuse a safe stop](bugs/stop-checks-fill-backlog-of-quorum-port.md)
- [A cluster-wide duration such as `90M` is ignored after the upgrade](bugs/stored-duration-is-ignored-after-upgrade.md)
- [A scan of stored keys ignored its filter, columns and time range](bugs/stored-keys-ignore-their-filter.md)
- [A stream that was enabled under fast clocks refuses start times](bugs/stream-dated-by-fast-clocks-refuses-start-times.md)
- [Tokens and replicas mix two histories after a cluster returns to a copy](bugs/stream-mixes-histories-after-return-to-copy.md)
- [A suspend is counted again for a later correction, and cells expire early](bugs/suspend-is-counted-again-for-later-correction.md)
- [After a suspend, a master restart or a backup returns expired cells](bugs/suspend-returns-expired-cells.md)
- [A suspend without a majority becomes a lifetime extension](bugs/suspend-without-majority-extends-lifetimes.md)
- [A table's administrator cannot drop its replication](bugs/table-admin-cannot-drop-replication.md)
- [A table id repeats after a return to a copy of the directories](bugs/table-id-repeats-after-rollback.md)
- [A table with a boundary of 4,097 bytes cannot be replicated](bugs/table-with-long-boundary-cannot-be-replicated.md)
- [A takeover leaves regions offline in a rack that cannot read the log](bugs/takeover-leaves-regions-offline-in-other-rack.md)
- [A server compacts under an old schema, and deletes rows that a relaxed age limit keeps](bugs/takeover-under-stale-schema-deletes-rows.md)
- [After a master failover, the takeover waited for a cluster that was not starting](bugs/takeover-waits-after-master-failover.md)
- [The tarball lacked the upgrade steps](bugs/tarball-lacks-changelog.md)
- [One client's rate-limited aggregates block those of all other clients](bugs/throttled-aggregates-block-other-clients.md)
- [One throttled backup blocked all other jobs](bugs/throttled-backup-blocks-restore.md)
- [The periodic commit of the time uses up the reserve after a restart](bugs/time-commit-uses-reserve-after-restart.md)
- [A scan with a time range got every region server declared dead](bugs/time-range-scan-gets-server-declared-dead.md)
- [With TLS, a client gives up on a paused seed after 2 s instead of `connectTimeout`](bugs/tls-client-ignores-connect-timeout.md)
- [With TLS, an open console stays on an error page](bugs/tls-console-stays-on-error-page.md)
- [A token misses a return to a copy after a rolling upgrade](bugs/token-misses-return-to-copy-after-rolling-upgrade.md)
- [A metadata commit was logged in part, and a table lost its regions](bugs/torn-metadata-commit.md)
- [The training run of the ahead-of-time cache sometimes replays no log](bugs/training-run-replays-no-log.md)
- [Transient read errors made file servers discard intact replicas](bugs/transient-read-errors-destroy-replicas.md)
- [A truncated 404 fails a backup job](bugs/truncated-error-fails-backup-job.md)
- [`import` reads the year `99` as 2099](bugs/two-digit-year-lands-in-future.md)
- [An undeclared outage left erasure-coded files without redundancy](bugs/undeclared-outage-leaves-files-without-redundancy.md)
- [An undo snapshot that was seconds old expired when the corrected time was confirmed](bugs/undo-snapshot-expires-when-clocks-are-corrected.md)
- [An undo snapshot was dropped early, even to free 10 KB](bugs/undo-snapshot-is-dropped-early.md)
- [An undo snapshot is dropped while a file server restarts](bugs/undo-snapshot-is-evicted-while-a-file-server-restarts.md)
- [An undo snapshot lacks a load whose commit was delayed](bugs/undo-snapshot-lacks-load-with-delayed-commit.md)
- [Undo snapshots filled the quota, and backups, restores and snapshots were rejected](bugs/undo-snapshots-block-backups.md)
- [An undrop beside a drop restores an earlier table of that name](bugs/undrop-beside-drop-restores-earlier-table.md)
- [A drop goes ahead while regions are unavailable, and undrop loses their writes](bugs/undrop-loses-writes-of-unavailable-regions.md)
- [After a purge, `table undrop` restores an older table](bugs/undrop-restores-an-older-table.md)
- [On low disks, the metadata region's full memtable stopped every commit](bugs/unflushed-metadata-stops-purge.md)
- [A leader that had missed a replacement admitted both processes](bugs/uninformed-leader-admits-replaced-coordinator.md)
- [One small batch with an unknown family killed the gateway](bugs/unknown-family-in-batch-kills-gateway.md)
- [After a corrected clock jump, failovers give unknown outcomes](bugs/unknown-outcomes-after-corrected-clock-jump.md)
- [An unreachable source stalls the target's other replicas](bugs/unreachable-source-stalls-other-replicas.md)
- [One client's unread streams make other clients' scans fail](bugs/unread-streams-block-other-scans.md)
- [An unreadable log kept the regions of other logs offline](bugs/unreadable-log-keeps-other-regions-offline.md)
- [The steps for reverting an upgrade omitted the journal directories](bugs/upgrade-copy-omits-journals.md)
- [After an upgrade from 0.1.0, expired cells count toward the row size limit](bugs/upgrade-counts-expired-cells-in-row-size.md)
- [The upgrade replaces the snapshot of a running backup](bugs/upgrade-replaces-snapshot-of-running-backup.md)
- [After an upgrade from 0.2.0, a current client is rejected as old](bugs/upgraded-client-is-rejected-as-old.md)
- [A replica that is upgraded after its source can miss the source's return to a copy](bugs/upgraded-replica-misses-return-to-copy.md)
- [A version delete brings back an expired version](bugs/version-delete-reveals-expired-version.md)
- [A vote that lacks the file servers' clocks dismisses their evidence of a pause](bugs/vote-without-file-servers-dismisses-pause.md)
- [A waiting change stream sends no heartbeat through the gateway](bugs/waiting-change-stream-sends-no-heartbeat.md)
- [While every log waited for disk space, a dead server's regions got no owner](bugs/waiting-logs-prevent-takeover.md)
- [On full disks, one waiting write stops all reads of large rows](bugs/waiting-write-stops-reads-of-large-rows.md)
- [One batch of small mutations exhausts the heap of every region server](bugs/write-batch-exhausts-heap.md)
- [Without a quorum of coordinators, a transient write error on two disks stops a log](bugs/write-error-stops-log-without-quorum.md)
- [The write right sufficed to delete all rows](bugs/write-right-deletes-all-rows.md)
- [After a server's pause, a put starts past its deadline](bugs/write-starts-after-its-deadline.md)
- [Writers never leave a partitioned, deposed server, because it reports an overload](bugs/writer-never-leaves-partitioned-server.md)
- [Writes reached another file server at the same address, which deleted them](bugs/writes-reach-another-file-server.md)
- [A cluster wrote to removed file servers that had joined another cluster](bugs/writes-reach-file-server-of-another-cluster.md)
- [Writes resumed a second after full disks had space again](bugs/writes-resume-late-after-full-disks.md)
- [A wrong clock beside a paused machine backdates puts](bugs/wrong-clock-beside-pause-backdates-puts.md)
- [A wrongly measured suspend counts as proof](bugs/wrong-suspend-duration-erases-rows.md)
