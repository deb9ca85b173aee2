# After a downtime, puts during a step back expire at the correction

An independent model tester restarted a cluster after 3 days, and then set its clock 2 hours back for 10 s. A put to a family with `max-age=1h` was acknowledged, and was absent after the correction.

The step back reverted part of the downtime, so the stable time and the assigned timestamps fell with it.

A step back now reverts jumps first. It reverts a downtime only if it matches it to within 1%, as the correction of a clock that was wrong at the start does. Otherwise timestamps continue from the time before the step.
This also replaces the rejection of writes after an observed step back that exceeds a downtime, which by the code ended while the clocks could still be behind.

Two designs were rejected by reasoning. Rejecting the writes would stop tables for hours after a real correction. Never reverting a downtime would keep timestamps 200 days ahead after a start with such an error.

The cost: if a correction leaves over 1% of the step, timestamps stay ahead by the error, and their cells expire late. If it happens during a second downtime, tables with a short age limit
get no assigned timestamp for the size of the error, at most 24 hours.

A new error that matched the downtime still gave timestamps that were behind, until [a later fix](ambiguous-clock-errors.md). One that repeats an error that had lasted over 24 hours or since a start still does.

Test: `ClockCorrectionTest.keepsPutDuringStepBackAfterDowntime`, which failed before the fix. `keepsPutWhenClocksFallBehindAgainAfterLongError` is expected to fail.
