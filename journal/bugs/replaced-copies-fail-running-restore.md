# A backup that replaces copies fails a running restore

An independent model tester found it in the first form of another fix. After 15 s of errors from the store, a backup took every file for defective, copied it again and deleted the old object. A restore beside it reported an intact backup as corrupt.

## Cause

A restore or verification lists the copies once, and a missing object is final.

## Fix

Before it reports a defect, the job lists the copies again. If a new one has appeared, the attempt is repeated, and keeps the files that it has finished.

Leaving the old objects would let each outage add another copy of the table.

## Cost

One more listing before a failure. A short outage during a backup still makes it copy the files that it could not read.

## Tests

`SharedLocationTest#readerContinuesWithCopiesThatBackupHasReplaced`.
