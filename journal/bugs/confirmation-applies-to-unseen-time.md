# `clock confirm` confirms a time that it has not shown

An independent model tester stepped the clocks by 200 days between the command's question and the answer. The new time was confirmed, and 1,000 of 1,000 rows were erased.

The call had no argument. It now carries the shown time plus the time that the answer took, and the master rejects a difference above 5 s. `--time` and `confirmClock(Instant)` state a time without a prompt.
A call without a majority was retried, and confirmed whatever the arriving hosts reported. It now fails at once.

`--yes` alone still confirms the hosts' clocks. Pinning it to the last `clock status` would reject the usual sequence of status, correction and confirmation. The errors and the alert now advise the form that asks.

The cost: a script that confirms while the hosts are still starting must repeat the command. A master of 0.4.0 ignores the time.

Test: `ClockCorrectionTest.confirmsNoTimeOtherThanStatedOne`.
