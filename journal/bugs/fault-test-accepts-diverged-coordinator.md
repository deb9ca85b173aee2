# The fault test could accept a diverged coordinator

A model's review of the changed tests found it. No run is known to have passed wrongly.

## Cause

A cluster with a replica never stops writing, so three trees were rarely equal at once. The comparison was therefore relaxed for every run: each record of the first sample had to be equal in some sample.
That ignored the records that appeared later, and never required one consistent state.

## Fix

All trees must again be equal in one sample, and a record that disappears during a read voids that sample. With `--replica`, the masters and region servers are paused for the comparison, and run again before the power loss of all processes. The first version left them paused, so that it interrupted none of their writes.

Excusing the records that were written during a sample, by their transaction ids, was rejected: it is still weaker for a record that is written all the time.

## Cost

A run with `--replica` lasts one round interval longer.

## Test

`CoordinatorComparisonTest#requiresAllRecordsToBeEqualInOneSample` replaces the test of the relaxed rule.
