# A load undoes a write that followed its deadline

**Found by** an independent model tester, by reading, after the same find in range deletes.

**How it showed.** A load with a deadline of 300 ms waited for a delayed master. A write of its row was acknowledged after the deadline, and the load then locked the range and replaced it.

**Cause.** `LoadHandler` checked no deadline, although it writes files and probes the master before it locks the rows.

**Fix.** An expired attempt does not start. At the lock, it is rejected if a write, a load or a range delete may have changed its rows since its start. A repetition that arrives meanwhile gives it a new deadline.

**Rejected.** Rejecting every expired attempt at the lock. The server sees only the attempt's timeout of 5 to 15 s, so a load under a low `storage.compaction-rate` would never complete.

**Cost.** A load that is slower than that timeout, and whose rows are written meanwhile, completes only if the server has the memory to accept its repetition.

**Tests.** `LoadDeadlineTest`, with the mutant `load-deadline`. On real processes with a paused master, the put was lost before the fix, and kept after it.
