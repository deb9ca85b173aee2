# A backup succeeded without its files, after another cluster's prune

**Found by** an independent model tester, on real processes with SeaweedFS. The [design](../decisions/backup-jobs.md) had listed the same race for a paused master as a limit.

**How it showed.** A cluster lost its link to the store at the manifest's upload. Another took the expired lease, and pruned the files that no manifest listed. The SDK's retry then wrote the manifest, and both commands succeeded.

**Cause.** The lease was renewed before a PutObject, which can arrive at any later time. The simulated store hid that, because it let the next holder abort every upload.

**Fix.** A manifest is always a multipart upload: upload, renew, complete. Each holder already aborts all incomplete uploads before it lists the manifests, also in 0.4.0, so a late completion fails. The job renews again afterwards, and an attempt that finds its own manifest copies whatever that lacks.
Reading the lock showed a second hole: all free locks have one ETag, so a late duplicate of an acquisition could return the lock to a holder that had lost it. A holder now renews at once, and rejects its first version after that.

**Cost.** Six more requests per backup by the code, not measured.

**Test.** `S3StorageTest#commitInTransitHasNoEffectAfterNextHolderAbortsUploads` and `#lateDuplicateOfAcquisitionDoesNotReturnLock` on SeaweedFS, and `SharedLocationTest#manifestInTransitDoesNotFollowPruningOfItsFiles`.
