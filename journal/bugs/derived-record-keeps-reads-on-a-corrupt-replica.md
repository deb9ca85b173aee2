# A derived record kept reads on a corrupt replica until the quorum returned

A model tester found this regression of [reads without the catalog](reads-fail-without-a-current-record.md) on real processes. There was no coordinator quorum, one replica had corrupt pages, and the other two servers paused for 12 s. Twenty seconds after they had resumed, 23 of 1,829 gets still failed.

**Cause.** The derived record listed only the server that had responded, and took precedence over the cached one. All listed replicas failed their checksums, so the read reported `CORRUPTED`, which reloads no record.

**Fix.** A read that fails with a derived record tries the cached record. Corruption then counts as `UNAVAILABLE`, so the reader searches again, and the client retries.

The tester also suspected that corrupt leftover replicas hide the shards of a converted file. That held in simulation, and a derived record now has every layout that the servers report (`ConversionTest#readsShardsBesideCorruptLeftoverReplicaWithoutCatalog`).
A log replay is not affected: a log has no shards, and it retries `UNAVAILABLE`.

**Cost.** Without a quorum, a read of a page that is corrupt in all replicas can retry until its timeout instead of failing at once. That was not measured.

**Test.** `DegradedReadTest#readsIntactReplicasThatDerivedRecordOmits`, with and without a cached record.
