# `import` stores values under the wrong columns after a changed header

An independent model tester found it. In concatenated CSV files, `van,battery,speed` followed `van,speed,fuel`. The line became a row, and the later battery levels were stored as speeds.

## Cause

The check for a second header required exactly the first one's names and field count. A new column, a trailing delimiter or an unnamed index column escaped it.

## Fix

A record stops the import if it has the names of all key columns and at least two of the header's names, and either the key names keep their indexes or most of its fields are names.
The key names alone were rejected as the test, because a column `kind` can hold `van`. That rule [stopped valid files](import-stops-at-row-that-resembles-header.md), and missed a header that shares only one name. Such a header is now recognized if it has text where every earlier record has a digit.

## What remains

Without such a column, `name,shift` after `Kim,north` cannot be told from a row, such as `word,Wort` in a dictionary. It is read as one.

## Cost

A real row that meets the test stops the import too. The time was not measured.

## Tests

`ImporterTest#stopsAtHeaderWithOtherColumns` and `#acceptsValuesThatEqualColumnNames`. `#stopsAtHeaderThatSharesOneNameAmongRecordsWithoutDigits` is an expected failure.

## Finds of the next tester

An independent model tester showed both on real processes. No fix has been tried.

- A later header with digits in its names, such as `van,2026,2027` or `van,co2,pm10`, is still read as a row. `ImporterTest#stopsAtHeaderWhoseNamesHaveDigits` is the expected failure.
- Under an unnamed key column, the record `,NA,NA` stops the import as a header. Release 0.4.0 reported one bad row. `ImporterTest#skipsTextRecordWithBlankUnnamedKey` is the expected failure.
