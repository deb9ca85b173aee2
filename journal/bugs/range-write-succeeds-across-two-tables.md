# A load or range delete succeeds although it was divided between two tables

An independent model tester suspected it from the code. It was shown only in the simulation. The table is dropped and created again while one region's response and another region's request are in transit. The new table then has only a part of the write, and the call succeeded.

## Cause

`RangeWrite` binds its operations to the table of its first success, but starts several before that.

## Fix

A success in another table than an earlier one fails the call as partly applied, with an unknown outcome. It costs one comparison per region.

Delays of 150 ms and more mostly miss the bug, probably because the client gives up those attempts, which binds them to their table.

## Test

`BulkLoadTest#reportsNoSuccessOfWriteThatIsDividedBetweenTwoTables`
