# A resumed bulk import applies twice once a record turns bad, or valid

An independent model tester repeated an unchanged command with its `--load-id`, after a family that one record uses was dropped or added. A later put was replaced, and a deleted row returned. A load of 0.4.0's command did the same if the newer command rejects one of its records, or after the drop of any earlier family.

## Cause

The stored id covered a checksum of the accepted rows. The table and the release decide which rows those are, and another id is a new load.

## Fix

The stored id covers only `--load-id` and a fingerprint of the input's text, so a repetition always finds its ranges. A generated id ends with that fingerprint, so the command rejects it for an edited file.

That alone would skip a record that has become valid, if its key lies in a loaded range. So the rows' checksum is now recorded with each range, and a region rejects another one under the same id.

The id of 0.4.0 cannot be computed once the rows or families differ. The command therefore rejects an unknown id if a range of that release starts at the input's lowest key. With a bad record, which may have had the lowest key, it does so if the range contains that key.

## Rejected

- An id without the input. It would refuse a job that uses one id for each night's file, which 0.4.0 accepts. A server of 0.4.0 would skip those rows silently.
- A marker load under the id alone. Regions record no file without rows.
- Rejecting each unknown id that overlaps a range of 0.4.0. Keys such as `vehicle#time` always overlap, so it would stop every job that names its loads.

## What remains

- A load of 0.4.0 is not found if a record below its lowest key has become valid. Nor is a changed one on a server of 0.4.0, which does not report its ranges. No test covers the second case.
- A server of 0.4.0 neither records nor compares the checksum. No row applies twice there, but one that has become valid can be skipped.
- The checksum ignores the order of one key's records, which decides its value. It is due before the sort ends, and one that depended on the whole order would reject every reordered file.

## Cost

A load cannot be resumed once its accepted rows have changed. A new load with a chosen id is rejected if it starts at the same key as one of 0.4.0, while the region keeps that range.
Each range has 9 more bytes. The hash of each character and a second probe were not measured.

## Tests

On real processes, all four forms of the tester's script now end in a rejection, and keep the later writes.

`TransferCommandsTest#bulkImportRejectsRepetitionThatAcceptsOtherRecords` and the three tests after it, `BulkLoadTest#rejectsRepetitionWithAnotherRowChecksum` and `InputFingerprintTest`, with the mutants `import-load-id` and `load-row-checksum`.

## Finds of the next tester

An independent model tester showed each twice on real processes. Only the first has a fix.

- **A regression that lost data.** Under an id of one's own, the same rows applied twice if the text had changed: a bad line was deleted, or a title or a skipped column differs. Release 0.4.0 skipped them. The row checksum now includes the user's id, and a region rejects a load whose checksum it has under another stored id. That is still less than the skip of 0.4.0, and lasts only while the region keeps that load's ranges. `TransferCommandsTest#bulkImportRejectsSameRowsInAnotherText` showed the second application before the fix. No further tester has tried it.
- Another `--encoding` changes both the text and the rows, so the load applies twice, as in 0.4.0. `#bulkImportRejectsRepetitionWithAnotherEncoding` is the expected failure.
- The hash ignores the order of a line's fields, so a new file whose values only changed columns gets the earlier load's id. `#bulkImportLoadsValuesThatChangedColumnsUnderReusedId` is the expected failure.
- A new id of one's own is also rejected if the input's lowest key is a split key inside a load of 0.4.0, which the region cannot tell from that load's start. It has no test.
