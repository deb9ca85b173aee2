# `import` stores a repeated header as a row

An independent model tester saw it. In concatenated CSV files, a second header with one more or one fewer trailing delimiter became a row, and the command succeeded.

## Cause

`CsvHeader.isRepeatedBy` required equal field counts.

## Fix

It treats an absent field or name as empty. The cost was not measured.

## Test

`ImporterTest#countsNoFieldsOfRepeatedHeader`
