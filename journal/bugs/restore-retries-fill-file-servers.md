# The retries of a restore filled the file servers' disks

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** The last MiB of a backup of 100 MB was unavailable. Within 45 s the restore had taken 2,551 MiB, and other tables could not flush.

**Cause.** Each attempt wrote a new file, and the master collects a restore's files only at its end.

**Fix.** The region server deletes the file of a failed or idle upload. It reports no success for a file that it has abandoned during the seal.

**Cost.** One deletion per failed attempt.

**Remains.** The files in progress on a server that crashes, and those whose deletion fails, stay until the restore ends.

**Test.** `BackupJobTest#retriesOfRestoreLeaveNoFiles`.
