# A range delete starts after its deadline, and removes later puts

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The only master paused for 1.5 s. A `deletePrefix` with a deadline of 300 ms failed with an unknown outcome. A put into that range was then acknowledged, and was gone once the master had resumed.

**Cause.** The handler waits for the master and for the log's barrier with the range unlocked. It checked the deadline only on arrival.

**Fix.** It checks again just before it locks the range. From then on, writes of the range wait for the outcome, so a late commit removes none of them. The cost is a retry if the wait outlasts an attempt.

**Left as it is.** A conditional write that began to read its row in time can still finish late. The server knows only the attempt's timeout, and rejecting at that point would restart a long evaluation again and again.

**Test.** `CallOutcomeTest#startsNoRangeDeleteThatHasWaitedForMasterPastItsDeadline`.
