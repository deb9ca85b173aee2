# A clock error confirms itself, and erases rows

The manual stated it, and an independent model tester showed it: after all clocks had been 200 days ahead for the step delay, a compaction erased 1,000 of 1,000 rows and an undo snapshot expired.

Running time confirmed a step of any size. It now confirms a time only within 1% of the shortest age limit of any table or snapshot from the last confirmed time. The comparison is with that time, and not with each step, because small steps add up.
A change retention or undo period counts if it outlasts the delay. An error that has been corrected still confirms itself, since the time is back where it was.

The cost: after a long downtime of all hosts, the alert stays, relaxations are refused, and expired cells stay on disk longer by the downtime, until `clock confirm`.
The bound on protected timestamps advanced with the erasure time, and would have refused expiring counters for ever. It now stops after the delay.

An error that is there at the first start has no fix, since no earlier time exists.

Tests: `ClockCorrectionTest.erasesExpiredCellsOnlyAfterConfirmation`, which replaces a test that asserted the erasure, `restartsExpiredCountersWhileDowntimeAwaitsOperator`, and `ClockHistoryTest.runningTimeConfirmsNoErrorBeyondTolerance`.
