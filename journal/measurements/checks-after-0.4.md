# Independent checks of the fixes after 0.4.0

Models that wrote none of the fixes checked them on real processes, each for 30 to 60 minutes. All shared one overloaded machine, so their durations mean little.
Each bug that they found has an entry in [bugs/](../README.md#bugs).

## Rolling upgrade

`scripts/test-rolling-upgrade` ran from 0.4.0 to `c3bc53c3` at 1,000 rows/s for 14 minutes. It upgraded, downgraded, upgraded again, and finalized while it killed the master.
No operation failed, the write p99 was 29.5 ms, and the audit of 877,653 rows found no violation. An earlier run of 7 minutes on an overloaded machine had ended with an error, because its load finished before the second upgrade.

A tester also upgraded, downgraded and upgraded `c3bc53c3` under a light load from the client of 0.4.0, with a replica in a cluster of 0.4.0, a stored change token, and backups. 31,851 operations, five audits and ten restores showed no violation.
That build opened the directories of `4490e16`, `ba72e4c3` and `7cceb033`, and the backups and snapshots of the last two, with equal exports.

The script also passed from 0.4.0 to `0278f4c2`, with no failed operation and no violation in 746,106 rows.

## Earlier testers' scripts

The 216 scripts of earlier bugs ran at `c3bc53c3` on shared CPUs, in their default forms. Those whose ports were in use, or that timed out under a load average near 290, ran again.

| scripts | result |
| --- | --- |
| 210 | The promise held. One of them had failed at that load, with two fenced servers. Another had no ready master after 90 s, and its logs were not kept. That did not recur in 13 starts |
| 1 | [Interleaved uploads exhausted the gateway's direct memory](../bugs/interleaved-uploads-exhaust-gateway-direct-memory.md), which is now fixed |
| 1 | With `backup.reread-period=100000`, a backup reuses a file that another cluster's read-only `verify` has found corrupt. `prune` refuses to delete the intact backup |
| 1 | It reports the documented refusal of an increment after a night's stop |
| 2 | No verdict, because the set-up now meets a deliberate refusal: of an increment, and of `prune` during a restore |
| 1 | Not run, because it needs a build of 0.1.0 |

All but the three scripts for scale ran again on shared CPUs: 173 at `68a487b2`, the 10 on streams at `4bc09f92`, and the 30 on clocks and older backup bugs at `fda9993a`. The promise held in 208, and the other five were those of the last four rows.
Three of the 208 first timed out on overloaded CPUs, two of them twice. They held at `fda9993a`, those two only on CPUs of their own. A tester also ran the 16 scripts on loads and imports at `f73c3e92`, which all held.

## Mutants

All 294 mutants ran at `c3bc53c3`, and four were not caught. One no longer compiled, one no longer removed its rule, and a second check covered the rule of another. The fourth's test was skipped, because the runner's copy lacked SeaweedFS. All four are caught after their repair. The 43 that were added or changed up to `68a487b2` were all caught at that commit, and the 48 up to `17268265` at `e6f2d085`.

## Long fault tests

`fault-test --duration 9m` ran at `ce1a5409` on 3 overloaded CPUs. Both runs missed only the [bound of 2 s](../bugs/stalls-in-long-fault-tests.md).

| seed | split p99, ms | merge p99, ms | longest settling, s |
| --- | --- | --- | --- |
| 5102 | 3,203 | 3,464 | 16.6 |
| 8144 | 2,432 | 2,421 | 27.5 |

## Failures on overloaded CPUs

At a load average above 200 on 32 cores, two tests failed once each. `SecureClusterTest#revocationAppliesToPausedGateway` got no response from a coordinator within 3 s.
In `UnauthorizedCallerTest`, some calls waited until their deadline. The gateway's log has a pause of 2.4 s, and it [admits a client](../bugs/client-without-rights-fills-gateway-memory.md) whose check takes over 2 s. Neither test was changed.

## The latest testers

Testers tried each group of fixes up to `915175c6`, and most groups had a gap or a regression. The small corrections after that commit have only their tests and scripts.
At `17268265`, a model checker compared 364,510 mutations and 469,406 stream changes across 141 faults, and found no difference. One run that mixed releases had a violation whose report was lost. It may have been a replica's documented wait for servers of 0.4.0.
History checkers found no lost, doubled or stale write in about 230,000 operations at `68a487b2`, and in about 410,000 at `f8b09b07` without a stable coordinator quorum.

## Not measured

- The main job at full size. [Short runs](cost-of-fixes-after-0.4.md) give its cost.
- The cost of the full reread in each backup, and of the replica's new page window.

## Untried leads

These come from reading the code. None was reproduced.

### Backups, replication and loads

- A replica behind over 256 drops of changed families keeps all cells of the oldest ones until it reaches their drops, so its reads could show cells that the source's last rule had hidden.
- An unfinished `prune` in a copy of a cluster counts backups from its first listing, if it had not listed its location when the copy was taken.
- A promoted replica has no record of earlier loads. `undrop` of a replica that was dropped during its first copy could give a writable table that lacks rows.
- With thousands of replica regions on a server, the checkpoint interval can exceed the change retention, so a restart could copy all rows again.
- A restore fills the gaps of packed files with zeros, so it may write far more than its backup's size. `--max-rate` below `--parallelism` gives a directory job a chunk length of 0.
- In a row within 9 bytes of 32 MiB, an overwrite of equal size was once rejected after a rule change.
- A restore's clone and `createReplica` send no drop count, so after over 512 drops between two attempts they could recreate a dropped table.
- A resumed import [can count earlier rows as its own](../bugs/resumed-import-counts-earlier-rows.md) after a merge, in its report.
- A request that only checks a load file renews the deadline of a running load of the same file, even an expired one.
- Range deletes twice locked their keys for over a minute in a restart on overloaded CPUs. A [likely cause](../bugs/range-delete-waits-for-throttled-flush.md) is fixed, but that duration was not reproduced.

### Clocks

- A pause could count twice after queued heartbeats, until the next vote. A proved lead could be lowered twice while the master's host slews forward.
- Once each, a new term lost the proof of a pause after a suspend of all hosts, and after a reboot of both paused hosts. Puts were backdated by 6 s, but `check` warned, and the tested cell did not expire early.
- A host that was down during `clock confirm --time` could restore the dismissed pause when it starts.
- Once, short repeated pauses of the master's host left a step of 1.5 s unconfirmed.
- Once, `clock status` found no active master for 30 s after a pause, and once a master refused connections after one. Neither log was kept. A later tester twice found a process unreachable after an emulated pause, and did not rule out the harness.

### Masters and the file service

- Without a coordinator quorum, each log can retain 32 MiB for a hung disk, and its retries could outgrow a very slow link.
- A log's segment whose retries have succeeded is still closed at the next read of the log's record. If the quorum ends again before a spare exists, the log waits for it.
- Two simulations each logged a leaked buffer, from `UnsentChunks.addBytes` and `RestoreFileWriter.writeChunk`. Whether a simulated kill caused that was not checked.
- A wrong replica on a file server of 0.4.0 cannot be verified, so each conversion builds and deletes all shards.
- Small replay spills use a disk's last free bytes before its reserve file. In a third run, a disk that a coordinator shared fell from 12 MiB to 112 KiB for about a second, and then kept over 4 MiB. No coordinator failed in 150 s, but one that writes in that second could.
- Once, a paused region server refused connections afterwards, with `master.failure-timeout=300s`. Its log was not kept.
- The scrubber does not compare shards with their block checksums. A backup fails until `table compact` if each replica of one file is wrong in another block. That was reproduced, and loses nothing.
- Once, a coordinator logged `ClosedByInterruptException` and reloaded from its disk. ZooKeeper may interrupt the write of `acceptedEpoch` when a leadership ends. No data was lost.
- A master of 0.4.0 that takes over during a region's reassignment rejects that commit, and the owner then aborts its log.
- A region that opens beside one with an unreadable log cannot split or move until that one has opened.
- A deleted journal file blocks a file server's start on purpose, but with a confusing message.
- A cut-off master resigns to a standby of 0.4.0 that may be cut off too, and which then fences all servers, as a master of 0.4.0 does. That standby reports nothing about its links, and keeping the term would strand a cluster whose standby is connected.

### Clients and the gateway

- The sink rejects JSON in UTF-16 or UTF-32 with a final zero character, as data after its value. That was seen once.
- A Spark job asks the table's shards for their timestamps one after another, which took 4 to 6 s for 24 shards under ingest. Hundreds of servers were not tried.
- Loads that wait for a slow range delete keep their slots and memory, and could delay other tables' loads.
- The sink's longest lease plus its operation timeout equals the session timeout, with no margin. With `group.instance.id`, a fenced task that reaches no broker may write until its lease ends.
- In one run on overloaded CPUs, a Connect worker refused connections after a pause of 9 s. Its log was not kept.
- A gateway of 0.4.0 rejected a query within 31 bytes of the limit that a newer one had prepared.
- Under a byte limit, a large get delays small ones.
- A client with any right can hold the gateway's memory pools over many connections.

## Leads that were no bugs

- A batch of one key takes linear time: 7,500, 30,000 and 120,000 mutations took 17, 33 and 125 s on real processes, on a shared machine. Each waits for the acknowledgement of the one before it, which keeps their order.
- `check` does verify change files: `ClusterCheckTest.reportsChangeFileWithoutIntactReplica` passes on the unchanged code for them.
- A backup to a directory does sync the parent of the cluster's file directory. `strace` of a first backup showed an `fsync` of that directory and of each ancestor before the manifest's rename.
- By the code, the second commit of a merge cannot fail the merge. `updateFirstBatch` ignores a conflict and a lost region, and the commit adds no region and no file reference, so no growth restriction or size limit rejects it. It was not tested.
- The next replica of a chain accepts over 256 families: `ReplicaPromotionTest#followsReplicaWhoseUndroppedFamiliesExceedLimit` has 257 in its middle table.
- Takeovers without followers are no regression. In `fault-test recovery --rate 2000 --trials 8 --scenarios region-server-killed` on 6 CPUs, no region went to a follower in 2 trials of 0.4.0 and in 1 of `e8506b83`. The longest stalls were 391 and 387 ms.
  A follower covers a range only once the rows from before its subscription are flushed. Each trial kills a follower of the next victims, and that rate causes hardly any flush. With `--set region.flush-size=2MiB`, every region went to a follower in all 6 trials of a later build. The earlier stalls of 0.8 s, on a busy machine, did not recur.
- `node check-stop` need not probe the coordinators' client ports. No server of this release or of 0.4.0 connects to them: `ZooKeeperStore` uses the RPC port, and only the fault test opens a ZooKeeper session. In one run on real processes with those ports blocked, the cluster served after the stop of the leader.
- After any earlier relaxation of an age limit, `promote` is refused during every copy. By the code, a segment does not record why it is being copied, so a promotion would be a guess. `--allow-incomplete` overrides the refusal, and no row is lost.
- A `check` that takes 59 s across restarts still gives its caller a verdict. Each new master waits up to 15 s for the owners, and the client's timeout counts from its master's last response: `ClusterCheckTest#reportsUnservedRegionAfterSeveralFailoversDuringCheck`. With four failovers 12 s apart, it failed with a timeout that named the lost connection.
- An increment of a restored counter that an unconfirmed jump hides is refused, although the files keep their source's bound on explicit timestamps. `LifetimeExtensionTest.incrementOverwritesNoRestoredCounterThatUnconfirmedJumpHides` passes without a change.
