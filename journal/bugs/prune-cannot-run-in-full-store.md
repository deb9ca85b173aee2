# Prune could not run in a full store

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** All volumes were full. `prune` failed at the write of `lock`, although deletions worked.

**Cause.** The lease is an object with content.

**Fix.** If that write fails and the lock is unchanged, the job writes an empty object with its id in the metadata. Other jobs see a free lock and overwrite it, which fences the holder at its next renewal.
Deleting only the manifests without a lease was rejected, because that frees almost nothing.

**Cost.** Such a lock excludes no other job, so the prune may have to start again.

**Remains.** A store that rejects empty objects too needs free space first.

**Test.** `S3StorageTest#lockInFullStoreLastsUntilAnotherJobTakesIt`.
