# A corrected clock jump merges protected split keys

An independent model tester set the clock 8 days ahead for a short time. Four requested splits of a minute earlier were merged away.

The master measured a boundary's age in cluster time. It now uses the [erasure time](../decisions/confirmed-time.md#the-problem), and boundaries are dated by the latest time,
because those from a clock that was behind were merged at its correction. The other uses of cluster time were reviewed: they date reads and operation ids, start rewrites early, or are for display.

The cost: a downtime counts toward a boundary's age only after 24 hours.

Test: `AutomaticMergeTest.keepsRequestedBoundaryDuringClockError`, which failed in both directions before the fix.
