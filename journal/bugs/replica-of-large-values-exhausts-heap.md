# A replica of large values exhausts its region server's heap

**Found by** an independent model tester, on real processes.

**How it showed.** A table had 64 regions with values of 16 MiB. The target's server exited within seconds of each start.

**Cause.** Each shard admitted 32 pages, whatever their size, and held each three times while it waited for the log.

**Fix.** Pages take their bytes from two budgets of the process, of 48 MiB each, one of them for pages above 4 MiB. A page that does not fit is discarded, and read again once its bytes are reserved.
No page waits in memory for a commit or a schema.

**Cost.** A page is transferred twice if it did not fit, or if it reveals a split of the source. The catch-up rate was not measured again.

**Tests.** `ReplicaPageFlowTest#holdsBoundedBytesOfPagesWhileTargetIsStalled`.
