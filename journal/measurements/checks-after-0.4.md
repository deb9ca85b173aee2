# Independent checks of the fixes after 0.4.0

Models that wrote none of the fixes checked them on real processes, each for 30 to 60 minutes. All shared one overloaded machine, so their durations mean little.
Each bug that they found has an entry in [bugs/](../README.md#bugs). The fixes of the latest testers' finds had no further tester.

## Rolling upgrade

`scripts/test-rolling-upgrade` ran from 0.4.0 to `c3bc53c3` at 1,000 rows/s for 14 minutes. It upgraded, downgraded, upgraded again, and finalized while it killed the master.
No operation failed, the write p99 was 29.5 ms, and the audit of 877,653 rows found no violation. An earlier run of 7 minutes on an overloaded machine had ended with an error, because its load finished before the second upgrade.

## Not measured

- Whether the main job's files per region level off. [Short runs](cost-of-fixes-after-0.4.md) give its cost.
- The cost of the full reread in each backup, and of the replica's new page window.

## Untried leads

These come from reading the code. None was reproduced.

### Backups, replication and loads

- A restore's clone and `createReplica` send no drop count.
- A resumed import [can count earlier rows as its own](../bugs/resumed-import-counts-earlier-rows.md) after a merge, in its report.
- Range deletes locked their keys for 2 to 3 s without an outage, and twice for over a minute in a restart on overloaded CPUs. That was seen, but not traced.

### Clocks

- Once, `clock status` found no active master for 30 s after a pause, and once a master refused connections after one. Neither log was kept.

### Masters and the file service

- A wrong replica on a file server of 0.4.0 cannot be verified, so each conversion builds and deletes all shards.
- Small replay spills use a disk's last free bytes before its reserve file. In a third run, a disk that a coordinator shared fell from 12 MiB to 112 KiB for about a second, and then kept over 4 MiB. No coordinator failed in 150 s, but one that writes in that second could.
- Once, a paused region server refused connections afterwards, with `master.failure-timeout=300s`. Its log was not kept.
- The probe of the coordinators' ports has not run with TLS, or beside processes of 0.4.0.
- A cut-off master resigns to a standby of 0.4.0 that may be cut off too, and which then fences all servers, as a master of 0.4.0 does. That standby reports nothing about its links, and keeping the term would strand a cluster whose standby is connected.

### Clients and the gateway

- A revocation in the Kafka sink does not wait for a cancelled attempt whose connection has broken, and that attempt may still apply.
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
