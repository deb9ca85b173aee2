# Backups of a chained replica went wrong beside processes of 0.4.0

**Found by** an independent model tester of the refusal of incomplete backups, on real processes. Reading found the third form.

**How it showed.**

- With a new master and region servers of 0.4.0, the second replica's snapshot was accepted while the first copied its rows. It had 0 of 150,000.
- A replica that was created behind one of 0.4.0 never got a `complete_until`. The error advised waiting or a promotion, where the remedy is an upgrade.
- A replica whose source stopped reporting its progress kept its earlier position, also through a repeated copy from that incomplete source.

**Cause.** The master believed any `complete_position`. A server of 0.4.0 sets it once it has caught up with its source, whatever that source lacks.

**Fix.** A chained replica needs evidence. A server repeats the position in `certified_position` when it derives it from the progress of the chain's first table. A server of 0.4.0 advances only `complete_position`, so the two then differ.
A page without the source's progress clears both. `ReplicaSource.is_chained` is set at the creation, or by the master's first exchange with the source, and `ReplicaClock` then counts only certified positions. One error serves snapshots, backups and promotions, and names the cause and the remedy.

**Rejected.** Requiring the certificate of every replica would refuse the backups of single replicas during a rolling upgrade. Asking the source at the time of the snapshot would fail when the source is lost.

**Cost.** Two fields that 0.4.0 preserves. While a region server of 0.4.0 serves a chained replica or its source, it has no `complete_until` and no `lag_ms`, its backups are refused, and its promotion needs `--allow-incomplete`, even if it is complete.

**On real processes.** With the middle replica at 2,048 of 20,000 rows, a snapshot under region servers of 0.4.0 was accepted before the fix. It is now refused with the advice to upgrade, as is one behind a cluster of 0.4.0. After that upgrade, both clones had every row.

**Tests.** `ChainUpgradeTest`, with the mutants `replica-chain-certified` and `replica-chain-unreported`.

## What remains

Nothing that 0.4.0 stores tells a chain from a single replica. So until an upgraded master has reached the source once, which normally takes a second, it believes the positions of 0.4.0 (`ChainUpgradeTest#refusesSnapshotBeforeUpgradedMasterHasReachedSource`).
Refusing in that state was rejected: every complete replica whose source is lost before the upgrade would have no backup and no plain promotion.
