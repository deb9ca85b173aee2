# A delayed prune deleted the files of a later, verified backup

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** A location had been copied from a directory. A prune lost its link at the deletion of files, a backup reused those files, and the deletion's retry removed them.

**Cause.** A prune deletes checksum records before copies, so that no backup reuses a copy whose deletion is in transit. A copy from a directory has its checksum in its name, and was reused without a record.

**Fix.** In an object store, a copy without a record is reused only if the newest manifest lists its file. Otherwise the file is uploaded under a new random name.

**Cost.** Such files are uploaded once more. A backup holds the newest manifest's file ids in memory. Neither was measured.

**Remains.** By the code, the race returns if an ended job's upload of a record also arrives late, after the prune has listed the records.

**Test.** `SharedLocationTest#deletionInTransitRemovesNoFileOfLaterBackupInUploadedDirectory`.
