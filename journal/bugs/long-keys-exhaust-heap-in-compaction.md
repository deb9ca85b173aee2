# With long keys, a compaction exhausts the heap of every region server

An independent model tester loaded 300,000 rows with compressible keys of 4 KiB, and compacted them. All three region servers ran out of heap, and again after a restart.

**Cause.** An index entry holds a whole key, so a block of 8 KiB had two entries. Index blocks took half of the uncompressed bytes, and the summary a quarter.
The writer kept all of them until the file ended, and only compressed bytes ended a file.

**Fix.**

- With keys above 128 bytes, blocks grow to 32 key lengths, and index blocks to 128. The file format is the same.
- A file ends when its summary reaches 4 MiB. The writer keeps indexes for at most half of the decoded cache tier.
- Compactions and the search for a split key no longer hold the indexes of all their files at once.
- An oversized summary of an earlier file is reduced as it is loaded (`PartitionGroups`).

Shortened index keys were rejected, because they do not help keys with a long common prefix.

**Result.** 3,000,000 such rows were loaded, compacted and counted in the same heap. The cluster that 0.2.0 had left in its crash loop started, compacted its 16 files, and counted all rows.

**Cost.** A cache miss with keys of 4 KiB decodes 128 KiB of rows, and up to 512 KiB of index.

**What remains.** The first load of an oversized summary decompresses all of it on the event loop, one summary at a time.

**Test.** `LongKeyTest`.
