# `prune` misses a running restore

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** Only in the simulation, whose locks never wait, so the tests check the requests. Real processes were not tried. The effect would be a failed restore of a backup that `prune` was asked to remove.

**Cause.** A reader tried to take its lock once, so one throttled request left it unprotected. `prune` listed the readers once, and then waited up to a minute for each dead one, and listed all files, before its first deletion.

**Fix.** Each renewal takes the lock if the reader lacks it or has lost it. `prune` repeats its listing of the readers until that is empty, and does so directly before its first deletion.

**Cost.** A reader without the right to write sends two requests every 10 s.

**Remains.** A reader is unprotected for up to 10 s after a failed attempt, and if it starts between that last listing and the deletion of the manifests.

**Tests.** `SharedLocationTest`: `readerAcquiresLockAfterFirstAttemptHasFailed` and `pruningExaminesReaderThatStartsDuringWaitForDeadReader`.
