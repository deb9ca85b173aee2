# A server's own background threads silence it on busy CPUs

**Found by** a model, in [measurements of restarts](../decisions/restarts-under-load.md#safepoints-cause-false-failovers), where healthy servers were fenced.

**Cause.** A safepoint stops the thread that responds to probes until every other thread has reached it. At the nice value 12, a background thread waits for a busy CPU for longer than the 125 ms after which a silent server can be fenced.

**Fix.** The background threads and the optimizing compiler run at the nice value 5.

A cluster with three region servers ran `bench fleet --rate 15000 --vehicles 15000 --duration 60s` on 4 CPUs, beside eight spinning processes. Each row is one run on a shared machine.

| nice value | safepoints of the region servers | reached after over 125 ms | longest wait, ms | write p99, ms |
| --- | --- | --- | --- | --- |
| 12 | 144 | 64 | 765 | 8,418 |
| 5 | 201 | 1 | 162 | 3,802 |

Neither run fenced a server, probably because the lasting overload had raised the timeouts. So they show the cause, and not the verdict.

**Cost.** None showed in [short runs](../measurements/cost-of-fixes-after-0.4.md#with-the-later-fixes) at 280,000 rows/s. At 80,000 rows/s, [an earlier change](../decisions/background-pacing.md) from 5 to 12, together with a smaller heap, had lowered the write p99 from 16 to 12 ms.

**Rejected.** A longer least timeout. A long safepoint looks like a paused machine, whose regions must serve again within 500 ms.

**Remains.** One wait above 125 ms can still get a server fenced: `UnhandledFaultTest#keepsServerThatStopsForOneLongSafepoint` stays an expected failure. With `server.event-loop-cpu`, the background threads keep the nice value 19.

**Test.** `JvmOptionFileTest#limitsNiceValueOfThreadsThatSafepointsWaitFor` checks only the options. The waits depend on the machine, so no test measures them.
