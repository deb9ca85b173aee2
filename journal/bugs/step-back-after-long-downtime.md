# A corrected step back after a long downtime returns expired cells

An independent model tester showed it on real processes. An age limit was relaxed, and the master was then down for over two step delays.
After the restart, the clocks stepped back by 15 s and were corrected. 15 expired rows stayed visible, in the table and in a restore. The tester's script now finds none.

## Cause

A pending step keeps a rule change's time provisional for [at most three step delays](step-back-at-finalization.md), measured in erasure time.
That time rises by the whole downtime when the downtime's step ends. So the lowered time became final while the step back was pending.

## Fix

The bound excludes the downtimes since the change, which the rule's record already stores. No format changes.

## Cost

Both versions ran on 40,000 seeded histories each with no error, up to one, and up to two. They had restores, and downtimes of up to five days.
With at most one error, no final time became worse. With two, 10 were newly late or later, which loses cells, and 19 were newly early or earlier. The number of late ones fell from 3,331 to 3,324.

## Test

`ClockHistoryTest.correctedStepBackAfterLongDowntimeChangesNoSourceOrRestoredTime` fails without the fix.
