# A restore under slow clocks drops a lifetime extension

A model's reading suspected it, and an independent model tester showed it on real processes. A source booted 40 days behind, took 100 rows with an age limit of 30 days, and was corrected, confirmed and backed up. A target that had booted 1 hour behind restored the backup, and the rows were missing after its correction.

The receiver [dropped every extension](copies-lack-lifetime-extensions.md) whose jump its own time had not reached, as if only the source could be wrong.

An exported extension now says whether its cluster has confirmed a time after the jump. Such a one is always stored, by replicas too. If an unconfirmed one is unreached and the target's clocks may be behind, the restore is refused until `clock confirm`.
Storing it but applying it only once it is reached was rejected by reading: a compaction would erase the cells meanwhile.

The tester's script now keeps all 100 rows. The cost is that refusal, and one optional field. A target whose wrong time counts as confirmed, as at its first start, still drops an unconfirmed extension.

Tests: `LifetimeExtensionTest.restoreUnderSlowClocksKeepsConfirmedExtension` and `refusesRestoreOfUnreachedExtensionUntilTimeIsConfirmed`, and `ReplicaLifetimeTest.promotionUnderSlowClocksKeepsConfirmedExtension`.
