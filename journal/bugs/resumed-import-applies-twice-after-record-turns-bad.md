# A resumed bulk import applies twice if its rows have changed

Independent model testers repeated a command with its `--load-id`, each with another change: a family was dropped or added so that a record turned bad or valid, a bad line was deleted, or `--encoding` differed. A later put was replaced, and a deleted row returned.
They also found the reverse. Reordered records of one key were reported as skipped, and a new file whose values had only changed columns was taken for the earlier one.

## Cause

Release 0.4.0 took the same `--load-id` with other rows for a new load. Nothing tells that from a repetition whose rows have changed.

## Fix

Under one `--load-id`, a key range is loaded once: the same rows are skipped, and any others are rejected. The manual of 0.4.0 promised only the resumption with a printed id.

- The checksum covers the sorted records, so it has the order of each key's records and no other order.
- A printed id ends with the checksum, so the command checks it on servers of any release.
- For an id of one's own, half of the stored id is the name's hash, and half is from the checksum. No release skips other rows, and the name survives on a server of 0.4.0 and among the discarded ids. A region rejects an overlap with the same name and other rows, also at the commit.
- The command first asks each region of the input's range, so a rejection loads nothing. A server of 0.4.0 cannot answer, so the command rejects an id of one's own there, unless it finds the same rows loaded.

The id of 0.4.0 hashes the name together with the rows, so a changed repetition cannot look it up. An unknown id that overlaps a range of that release is rejected if it is a UUID, as that release printed, if a record is bad, or if the input has the lowest key of such a load.
That key is the lowest start among all regions, because a tester found new ids rejected at split keys.

## Failed attempts

1. An id with a checksum of the rows by family name. The table decides which records are accepted.
2. An id with a fingerprint of the input's text. It changed with a deleted bad line or a title, which 0.4.0 had tolerated, and ignored the order of a line's fields.
3. That, and a rejection of the same rows under another fingerprint. Another `--encoding` changes both.

## Rejected

- An id of the name alone. A server of 0.4.0 would skip other rows silently.
- Rejecting each unknown id that overlaps a range of 0.4.0. Keys such as `vehicle#time` always overlap, so it would stop every job that names its loads.

## What remains

A load that 0.4.0 has begun under an id of one's own is not found if the repetition lacks its lowest key. That input equals a new load's in all that the region has recorded. `TransferCommandsTest#bulkImportRejectsOwnIdOfEarlierReleaseWithoutItsLowestRecord` is the expected failure.
By the code, a changed repetition also misses a load of 0.4.0 whose range a region has [discarded](repeated-load-applies-twice.md).

## Cost

A job that reuses one id for overlapping inputs is rejected. So is an id of one's own during the rolling restart, and a new UUID over a range of 0.4.0.
Two names share their 32 bits with a probability of 2 in a million if a region remembers 8,448 loads, and the later one is then rejected.
The sorted rows are read twice, or three times over a range of 0.4.0, and each region gets one more request. The time was not measured.

## Tests

The `bulkImport` tests of `TransferCommandsTest`, `LoadIdSelectorTest`, and `BulkLoadTest#rejectsRepetitionWithAnotherRowChecksum` with the three after it. The mutants are `import-load-id`, `load-row-checksum` and `load-name-at-commit`.
Ten repetitions ran on real processes: before the fix, after it, and with the new command on servers of 0.4.0.
