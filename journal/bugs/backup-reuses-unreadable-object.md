# A backup reused an object that the store could not read

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** SeaweedFS detected a flipped bit, and broke off every GetObject of that object. `verify` retried for 11 minutes, and the next backup reused the object. A backup that did read it failed instead of replacing it.

**Cause.** A failed read counted as an outage, and only a wrong checksum as a defect.

**Fix.** After three failed attempts to read a copy, a job deletes its checksum record, and `create` uploads the file again. That is safe during an outage too, so nothing has to tell the two apart. `verify` and `prune` then go on retrying, and fail with the object's name.

**Cost.** After an outage, the files that were being read are uploaded again. Not measured.

**Test.** `SharedLocationTest#backupReplacesDefectiveObjectWithoutVerification` and `BackupJobTest#nextBackupReplacesObjectThatVerificationCannotRead`.
