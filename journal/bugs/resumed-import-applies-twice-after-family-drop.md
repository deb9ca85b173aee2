# A resumed bulk import applies twice after a family was dropped

An independent model tester found it, also in 0.4.0. A deleted row returned, and a later put was replaced by the file's value.

## Cause

The load's id covers a checksum of its rows. That had each family's index in the table's present definition, so the drop of an earlier family gave the same input another id.

## Fix

The checksum has the families' names, in their own order. A load that 0.4.0 has begun must keep its id. So a command with `--load-id` first asks, with the check of an empty file, whether the old id has covered the input's lowest key, which 0.4.0 loads first.

The schema's family ids were rejected: they differ from 0.4.0's indexes after any drop, and change when a family is added again.

A load that 0.4.0 has begun still applies twice if its families' indexes change. So does one that a command of 0.4.0 resumes after a later release has begun it.

## Cost

A second checksum of each row, and one request. Neither was measured.

## Tests

`TransferCommandsTest#bulkImportAppliesOnceAfterChangeOfFamilies` and `#bulkImportResumesLoadOfEarlierRelease`.
