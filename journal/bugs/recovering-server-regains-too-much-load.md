# A recovering server regains more load than it can carry evenly

The simulation found this. `BalancerTest.relievesServerWithHalfItsCpuWithoutFlapping` began to fail with 3 moves where it allows 1, although the balancer had not changed.

## Cause

The first guess, that a recent commit had caused it, was wrong. Other changes had only shifted the timing of the test's one seed.

A demoted server's weight rose in every second in which its event loop was no busier than the median. But the load of an increase is complete only in the third sample after it.
The server with half its CPU had 17 regions, and was 68% busy, as was the median. Noise let its weight rise to 0.55. The next sample still showed 68%, so noise could let it rise to 0.6.
It then had 20 regions, and was 80% busy beside a median of 66%: one point short of another demotion. In the two traces that were read, all three moves went to that server.

## Fix

Before the comparison with the median, `ServerWeight` multiplies the busy share by the factor by which the weight rose in the two preceding samples.

| the test with seeds 1 to 48, each with four region servers | failures |
| --- | --- |
| 0.2.0 | 21 |
| Before the fix | 20 |
| With the fix | 0 |
| With the fix, and the fault delayed by 21 to 1,008 ms | 0 |

`ServerWeightTest.risesNearMedianBusyShareOnlyAfterPreviousIncreaseIsMeasured` shows the bug without depending on a seed.

## Cost, and what remains

Close to the median, the weight of a busy server rises every third second instead of every second. This was not measured on a real cluster.
The lag of two samples comes from the simulation's traces, and later reports can still cause an extra increase. The slow start of a new process is unchanged.
