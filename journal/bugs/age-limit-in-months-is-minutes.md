# `max-age=6M` is six minutes

An independent model tester found it. An import of the last week succeeded, and none of its 168 rows could be read.

## Cause

`Units` converted every unit to lower case, which suits sizes but not durations.

## Fix

`Units.parseDuration`, which every option and setting uses, rejects `M`. No other unit has a second meaning in upper case, so those stay valid.

## Cost

A configuration file with `M` no longer starts, and a cluster-wide setting with it is ignored with a warning. The manual never listed that unit.

## Tests

`UnitsTest#rejectsUnitThatCanMeanMonths` and `ClientCommandsTest#rejectsAmbiguousArgument`.
