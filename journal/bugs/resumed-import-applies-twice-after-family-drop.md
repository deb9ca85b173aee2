# A resumed bulk import applies twice after a family was dropped

An independent model tester found it, also in 0.4.0. A deleted row returned, and a later put was replaced by the file's value.

## Cause

The load's id covers a checksum of its rows. That had each family's index in the table's present definition, so the drop of an earlier family gave the same input another id. So did the same rows in another order.

## Fix

The checksum is a sum of each row's SHA-256, with the families' names. The first version was one CRC of all rows, which failed the tester's form with reordered rows. A load that 0.4.0 has begun must keep its id. So a command with `--load-id` first asks, with the check of an empty file, whether the old id has covered the input's lowest key, which 0.4.0 loads first.

The schema's family ids were rejected: they differ from 0.4.0's indexes after any drop, and change when a family is added again.

That checksum still depended on which records the table accepts, so it [no longer forms the id](resumed-import-applies-twice-after-record-turns-bad.md). A load that a command of 0.4.0 resumes after a later release has begun it applies twice.

## Cost

A digest of each row, and one request. Neither was measured.

On real processes, the new command skipped a load of 0.4.0's command, on clusters of both builds.

## Tests

`TransferCommandsTest#bulkImportAppliesOnceAfterChangeOfFamilies`, `#bulkImportAppliesOnceInAnyOrderOfRows` and `#bulkImportResumesLoadOfEarlierRelease`.
