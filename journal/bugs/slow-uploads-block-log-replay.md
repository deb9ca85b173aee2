# Slow uploads keep a dead server's regions offline

**Found by** an independent model tester: 220 clients put values of 400 KiB to one region server over a shared link of 30 Mbit/s, with `-XX:MaxDirectMemorySize=384m`.
When the other region server was killed, its table served no get for the 60 s of the probe, in 2 of 2 runs. With the default heap, 350 clients did not trigger it.

**Cause.** It was a regression of [the transport's budgets](slow-clients-exhaust-direct-memory.md). Partly received requests and responses shared one budget. A request waits for
memory and takes it when it is freed, but a response that does not fit is dropped. So the uploads starved the reads of the log, and the replay kept restarting.
Compactions and reads from store files used the same budget.

**Fix.** Partial responses have their own budget. Exempting only the replay's reads was rejected: it would leave the other reads starved, and remove their bound.

**Cost.** A server can use a further sixth of its direct memory.

**Test.** `TransferProgressTest#receivesResponseWhileRequestsExhaustTheirBudget` failed before the fix. With the fix, the tester's script got its first row after 1.2 s, with no failed replay.
