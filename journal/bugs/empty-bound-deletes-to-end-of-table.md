# `delete-range --end ''` deletes to the end of the table

An independent model tester found it. An unset shell variable removed the bound.

## Cause

An empty key means "unbounded", and the command did not distinguish it from an absent option.

## Fix

`delete-range` rejects an empty `--prefix`, `--start` or `--end`. Reads keep accepting them, since they destroy nothing.

## Cost

A script that passes an empty bound on purpose must omit the option.

## Tests

`ClientCommandsTest#rejectsAmbiguousArgument`.
