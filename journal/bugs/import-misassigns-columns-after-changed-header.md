# `import` stores values under the wrong columns after a changed header

An independent model tester found it. In concatenated CSV files, `van,battery,speed` followed `van,speed,fuel`. The line became a row, and the later battery levels were stored as speeds.

## Cause

The check for a second header required exactly the first one's names and field count. A new column, a trailing delimiter or an unnamed index column escaped it.

## Fix

A record stops the import if it has the names of all key columns and at least two of the header's names, and either the key names keep their indexes or most of its fields are names.
The key names alone were rejected as the test, because a column `kind` can hold `van`. So a second header that shares only one name is still read as a row.

## Cost

A real row that meets the test stops the import too. The time was not measured.

## Tests

`ImporterTest#stopsAtHeaderWithOtherColumns` and `#acceptsValuesThatEqualColumnNames`.
