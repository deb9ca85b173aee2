# A clock jump of 20 s erases every cell with an age limit

An independent model tester set the clock of a one-machine cluster 200 days ahead for 20 s. None of 1,000 rows with `max-age=100d` remained.
The manual had allowed this for a wrong majority of clocks, and so had the fault test's `ExpiryRules`.

## Cause

Everything that erases by age used cluster time, which follows a majority at once. `ClockCorrectionTest` showed each of these paths on the old code.

| path | fix |
| --- | --- |
| Compaction | Age limits apply at the [erasure time](../decisions/confirmed-time.md#the-problem) |
| A rule change stored the wrong time permanently | The time is provisional, and `RetirementTimes` lowers it. `ProvisionalRetirements` keeps the affected cells under their old retention version |
| A time-range delete, or a put near the size limit, rewrote only the visible cells | They rewrite at the erasure time, or are rejected |
| An increment, append or conditional write overwrote a hidden cell | It is rejected |
| Undo snapshots expired | They expire by the erasure time |
| Cells and undo snapshots that were dated by slow clocks expired at the correction | They are dated by the stable time. The first version of this fix lacked a downtime there, so the 1% rule now covers that too |

## Rejected designs

These were rejected by reasoning, and not built.

| design | reason |
| --- | --- |
| Bound the speed of cluster time | Reads would return expired cells after every downtime |
| Close the gap at double speed after 24 hours | After a month of downtime, a table with a one-hour limit would grow for weeks |
| One time for both timestamps and erasure | A clock that is ahead at the first start, corrected, and ahead again would erase cells |
| Date a rule change by the erasure time | A relaxed rule would reveal expired cells after every restart |
| Take an undo snapshot for a rule change during a step | The table itself would still lose its cells |

## Cost

After a downtime, expired cells and deduplication records stay longer by its length, for at most 24 hours. After clocks were far behind, nothing is erased by age for 24 hours.
An increment of a counter that expired during a downtime is rejected for the shortest of the downtime, the age limit and 24 hours.
A row that stays below its size limit only by expiry can reject puts for up to 24 hours. Throughput was not measured.

## What no rule can prevent

Take a cluster that stops, and starts with all clocks 200 days later. Either 200 days have passed, or a minute has and the clocks are wrong. Every disk and every clock
has the same content in both cases, so every rule acts the same in both.

- The first case requires that reads hide the cells, and that new timestamps are 200 days later. So the second hides them too, and its timestamps stay ahead, since they never fall.
- An update of a hidden cell either overwrites it in the second case, or is rejected in the first.
- The first case requires that the space is reclaimed at some time. An error that outlasts that time erases cells.
- A cluster whose clocks have been wrong since its first start has no other time to compare with.
- Clocks that start behind by less than the downtime [look like a shorter one](ambiguous-clock-errors.md). So their timestamps are behind by their error. If they fall further behind during a downtime, its length
  is unknown. It is taken as the size of the step, up to 24 hours: an unbounded value would stop every table with an age limit after a real correction.

## What remains

A rule that is relaxed while the clocks are behind keeps the cells that were visible then. A cell can be erased up to 1 s early, because a smaller change counts as drift.
By the code, a condition whose filter runs in the background is rejected whenever a pending step hides any of its cells.

## Tests

`ClockCorrectionTest`, `PendingClockStepsTest`, and `ClusterSimulationTest.erasesNoCellWhileMajorityOfClocksIsWrong`, in which one of four seeds lost a version on the old code.
That scenario passed on the old code at first: the load had overwritten every hidden version before the correction. It now ends with a second step.
`ExpiryRules` allows a missing cell only while the clocks are wrong, and the soak steps any number of clocks.
