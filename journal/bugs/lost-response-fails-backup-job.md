# One lost response failed a backup job

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** The response to the first write of `lock` was lost. The SDK's retry got 412, and the job failed after 36 s.

**Cause.** The lock did not recognize its own write. And a job had only 15 s until it took a snapshot or made progress, whatever the store had answered.

**Fix.** After a failed condition, the lock reads the object and compares it with what it sent. A job begins with one listing, and the 15 s apply only to that.

**Cost.** One more request per job.

**Test.** `S3StorageTest#lockSurvivesLostResponse` and `BackupJobTest#retriesAfterOutageThatFollowsFirstResponse`.
