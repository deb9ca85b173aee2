# A copy of a cluster writes the original's backup

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** The directories were copied while a backup job waited for the store. The copy's table got another row. On real processes, the copy finished the job, and the original then reported it as its own success. The backup had the copy's 201 rows instead of the original's 200.

**Cause.** The copy had the job's record, and a job's id identifies both its lock and its manifest. So each cluster took the other's work for an earlier attempt of its own. A copy would also have resumed a `prune`.

**Fix.** A job's record has the deployment id of its cluster. A master with another id fails the job without a request to the store.

**Cost.** A cluster that moves most of its coordinators at once fails its unfinished jobs, and the commands must be repeated. The first job of a master's term needs a read from the coordinators.

**Remains.** A job that a master of 0.4.0 started has no id, so a copy resumes it.

**Test.** `SharedLocationTest#copyOfClusterResumesNoJobOfOriginal`.
