# A conditional write with a costly filter times out while its row is being written

An independent model tester ran `checkAndMutate` with a pattern on a 1 MB cell, while one thread wrote another column about 90 times a second. It failed after 30 s.

A costly filter runs in the background. Its result was discarded if the row had changed, and nothing delayed the other writes. Expiring cells had the same effect.

An update now repeats the evaluation on the server, with a `RowLock`:

| evaluation | excludes |
| --- | --- |
| First | Nothing, so that other writes have an interval between two locks |
| Second, if the row has changed | Writes of the row. They are rejected retryably, as during a range delete. Updates that had begun queue for the lock |
| Third, if it has changed again | Reads of the row too, because the condition uses a fixed cluster time |

An update can also read its row at several times, while a step of cluster time is pending. By the code, those reads shared one background result, and a difference between them counted as a change. Each now has its own.

The cost: writes of that row wait for one evaluation per queued update, and for the other filters in the background queue. A split, move or range delete restarts the update.
Another independent model tester measured that on busy CPUs. While six clients repeated such a condition, the slowest put to their row took 10.4 s and 6.6 s in two runs, and none failed.
Before the fix it took 84 ms, but only one condition completed. Puts do not queue, so they can miss the interval between two locks.

Tests, in `CostlyRequestTest`, which failed before the fix: `completesCostlyConditionsWhileTheirRowIsWritten`, `completesCostlyConditionWhileCellsOfItsRowExpire` and `servesIncrementsBetweenContinuousCostlyConditions`.
