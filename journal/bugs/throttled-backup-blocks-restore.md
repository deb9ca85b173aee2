# One throttled backup blocked all other jobs

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** Beside a backup with a low `--max-rate`, a restore of 9 KB had made no progress after 60 s.

**Cause.** A region server ran four tasks of all jobs together, and a task keeps its slot while it waits for its job's rate.

**Fix.** A job without a running task on a server may start one above that limit.

**Cost.** With eight jobs, a server can run 11 tasks in place of 4, each with a part of 8 MiB and its chunks in memory. Not measured.

**Test.** `BackupJobTest#throttledJobBlocksNoOtherJob`.
