# A load undoes a write that followed its deadline

**Found by** an independent model tester, by reading, after the same find in range deletes.

**How it showed.** A load with a deadline of 300 ms waited for a delayed master. A write of its row was acknowledged after the deadline, and the load then locked the range and replaced it.

**Cause.** `LoadHandler` checked no deadline, although it writes files and probes the master before it locks the rows.

**Fix.** An expired attempt does not start. At the lock, it is rejected if a write, a load or a range delete may have changed its rows since its start. A repetition that arrives meanwhile gives it a new deadline, also if the server has no memory to accept it. The lock does not exclude range deletes, so the load checks for them again at its commit.

**Failed attempt.** An independent model tester broke the first fix twice. A range delete committed while an expired load held its lock and wrote its files again, and the deleted rows returned. And a slow file above 32 MiB with a written row never completed, because the memory budget rejected each repetition before it renewed the deadline.

**Rejected.** Rejecting every expired attempt at the lock. The server sees only the attempt's timeout of 5 to 15 s, so a load under a low `storage.compaction-rate` would never complete.

**Cost.** A load that is slower than that timeout, and whose rows are written meanwhile, starts again if no repetition reaches the handler in time. Under a byte limit of 600 KiB/s, the tester measured 119 s instead of 63 s, in one run each.

**Tests.** `LoadDeadlineTest`, with the mutants `load-deadline` and `load-deadline-at-commit`. On real processes with a paused master, the put was lost before the fix, and kept after it. The deleted rows returned after 2 of 2 expired loads before the second fix, and after none of 18 with it. The slow file then took 34 s.
