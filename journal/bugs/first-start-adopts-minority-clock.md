# The first start after 0.1.0 adopts a minority's clock

An independent model tester upgraded five hosts, of which two were down and one was a day behind. A cell that had expired before the upgrade was returned.

Without a stored time, `ClusterClock` started from the lower bound of the median, which was the one wrong clock, and served with it after 3 s.
It now waits until the bounds are within 1 s. The first voters also include region servers that are declared dead while the file servers are listed; no test shows that case.

The cost: such a cluster serves no table until the clock is corrected, or the absent hosts return or are declared lost.

Test: `ClockMajorityTest.adoptsNoMinorityClockIfNoTimeIsStored`, which failed before the fix.
