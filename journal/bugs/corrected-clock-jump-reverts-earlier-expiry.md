# The correction of a clock jump backdates an earlier rule change

An independent model tester let 20 rows expire during a downtime of 40 s, and raised their age limit. The clock was then 60 s ahead for 5 s. After its correction, all 20 rows had returned permanently.
The fix of [the clock jump](clock-jump-erases-cells.md) had introduced this.

`RetirementTimes` applied every step back to every provisional time, and rounded a correction of over half the interval up to all of it.

Each provisional retirement now counts the later jumps, and a step back reverts those first. The rest lowers the time exactly. Only a correction of unknown size, as during a downtime, lowers it to its minimum.
Bounding the time by cluster time alone would be simpler, but would expire the cells that reached the former limit between the change and the correction.

The cost is one more schema version per jump for a table with a provisional time.

Clocks that fell behind still returned such rows, and a jump that was corrected during a longer downtime left its wrong time, until [a later fix](ambiguous-clock-errors.md).

Test: `ClockCorrectionTest.correctedJumpRevertsNoExpiryDuringEarlierDowntime`, which failed before the fix.
