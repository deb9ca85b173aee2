# A repeated load applied twice, and undid later writes

Independent model testers repeated `import --bulk --load-id` after merges and after an undrop. It overwrote a later put and restored a deleted row. The manual of 0.4.0 stated a third trigger as a limit: 64 other loads.

**Cause.** A region kept 64 ranges, not 64 loads, and a merge concatenated them. Snapshots omitted them. A discarded load looked like a new one, because a new call has a new operation time.

**Fix.** `LoadedRanges` joins and discards by load id, and snapshots, clones and backups keep the list. A region remembers its loads in three stages:

| loads | what is kept | a repetition |
| --- | --- | --- |
| The last 256, or at least 64 if their keys are long | Their ranges | Is skipped |
| The 8,192 with the latest creation times among the others | Their ids | Is rejected |
| The rest | Their latest creation time | Is rejected, as is any unknown load that is not newer |

A load's creation time is in its files and in a generated `--load-id`. It is only compared with other creation times, so a wrong clock can cause a rejection, but no second application.
The last two stages are one element of `loaded_ranges`, which 0.4.0 passes through splits and merges unchanged. A new field would make its master reject the merges of upgraded servers.

**Rejected.** Creation times alone would reject every id that a user chooses, and a long import beside frequent small ones. Ids alone grow without a bound. A Bloom filter saturates.

**Wrong guess.** A snapshot first cleared the operation times. They also order the loads, and the random test found a recent load discarded after a clone and a merge. It now keeps their ranks.

**Cost.** A record can have about 128 KiB of ranges and 128 KiB of ids. After 8,448 loads, a region can reject loads without a creation time: those of 0.4.0's client, and ids that start with no time.
`LoadFile.toByteArray` has a new header, which 0.4.0's client cannot parse.

**Remains.** What 0.4.0 had already discarded, or omitted from a snapshot, is unknown. Rejecting every load without a time in such a region would stop the programs that work today, and a snapshot of 0.4.0 has no trace of its loads. `LoadedRangesTest#recognizesLoadThatPreviousReleaseHasDiscarded` is the expected failure.

**Tests.** `LoadedRangesTest`, and three cases of `BulkLoadTest`, with the mutants `discarded-load` and `snapshot-loaded-ranges`. `rejectsDelayedDuplicateWhoseRangeWasDiscarded` now uses long keys, so that its range is still discarded.

**In a rolling upgrade.** By the code, a region server of 0.4.0 discards the summary first, and never reads it. It forgets the loads before its last 64 anyway, so no change of the newer servers can stop it from repeating one. This was not tested.
