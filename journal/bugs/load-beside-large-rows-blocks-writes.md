# A load beside a few large rows blocks writes

An independent model tester found it while checking the new size check of loads, which caused it. With three rows of 12 MB in a region, a load of 500,000 small rows made puts wait for 17 to 23 s on an overloaded machine, against 0.14 s with two such rows.

## Cause

If the largest rows of overlapping files add up to the row limit, the check reads every loaded row. It did so while the load had locked its range against writes.

## Fix

The reads precede the lock. Under the lock, the check reads only the rows that have been written since, or that a higher bound newly selects. The tester proposed a bound per key from the key filters, which would not help where the files with the large rows also have the loaded keys.

## Cost

Not measured. Such a load takes as long as before, and a row that is written meanwhile is read twice.

## Tests

`BulkLoadTest.readsStoredRowsBeforeItLocksWrites` and `rejectsRowThatGrowsAfterItsFirstCheck`
