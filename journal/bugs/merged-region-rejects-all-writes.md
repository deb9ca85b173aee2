# A merged region rejected every write

Independent model testers merged 32 regions that had retained range deletes, or 64 loads each with long keys. Every put then timed out with a message about `region.max-file-count`, also after a compaction, and `check` was ok.

**Cause.** A merge concatenates the parents' range deletes and loaded ranges, and only their store files were counted before it. Writes wait for a compaction while a record exceeds 13 MiB, and no compaction shrinks those lists.

**Fix.** `RecordLimits` has the limits of writes and of merges together.

- A merge is rejected above 6.5 MiB of records, or if the result would reject range deletes. The master checks that for requests and plans, and the server again before the parents go offline.
- Up to 11 MiB of change history and loaded ranges do not count against writes, so a region that 0.4.0 has merged accepts them again. The rejection now names the record's size.
- A second commit after a merge joins the loaded ranges.

**Rejected.** The merge itself cannot join anything. A master verifies that the merged record equals its own result, so one of 0.4.0 would reject the commit during an upgrade, which stops the committing shard.

**Cost.** Regions that together retain over 512 KiB of range deletes merge only after those expire. A region that 0.4.0 has left above that limit rejects range deletes until then.

**Tests.** `LargeRecordTest`, with the mutant `merged-record-size`. `LargeCommitTest.rejectsWritesBeforeRecordIsTooLargeToSplit` built its record by merges that are now rejected, so it commits the last three in the owner's name.
