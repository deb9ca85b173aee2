# A flush commit over 64 MiB ended the term of every master

Two independent model testers flushed 512 regions with keys of 4 KiB on one shard. After 13 to 17 flushes, the master resigned with "the write request has 68057642 bytes",
and the region server repeated the commit at each successor.

**Cause.** A commit has whole region records, and each file reference has two row keys. Flushes, spilled replays and moves were bounded by their region count.
The master applied a transaction before it knew whether the write would be accepted, and a failed write ends the term.

**Fix.**

- `CommitBatches` groups regions by record bytes plus their largest next reference, before any file is written, since a packed file must enter in one commit.
- Splits during a job, or many spills, can defeat that estimate. `CommitQueue` sends nothing above 30 MiB. The job fails, and its regions reserve more for the next attempt.
  A claim falls back to one commit per region.
- A region whose record exceeds 13 MiB rejects writes, so it stays splittable under any `region.max-file-count`.
- `MetadataStore` rejects an oversized edit of any origin before it changes the state. A new master rolls back pending drops one table at a time.

**Wrong guess.** The first test used only `table flush`, and passed without the fix: the master had begun to divide those requests. It now ends with an automatic flush.

**Cost.** Large records need more commits and physical files per flush. An oversized spill repeats its replay. The tester's 36th flush took 4.6 s on four shared CPUs.

**A tiny file size.** With a `storage.max-file-size` far below the default, one region's flush, replay or compaction could still write over 30 MiB of references, and then failed at each attempt.
Far fewer files already exceeded `region.max-file-count`, which no compaction could undo. `FileSizePolicy` now raises the size to the region's bytes divided by an eighth of that count, or by at most 64.
A spill ignores the setting. A region that already has over 100 small files merges them, even if one job wrote them.

The first version of the quicker test used long keys, and passed without the fix: a block holds at least 32 of those. It has rows of 256 families again.

**Thousands of spills.** Each spill adds one reference. In a simulation with a `region.memtable-memory` of 1 KiB, 4,000 spills of one region with keys of 4 KiB exceeded a commit, and the replay repeated until its server had more memory.
A spill now has at least 1/256 of the bytes of all earlier ones, so their number grows with the logarithm of the rows. That needs no compaction of files that no record names yet, which had seemed the only fix.
The cost is that a replay can exceed the setting by 1/256 of the crashed owner's rows. With equal memory on all servers the rule never applies, by calculation. `LargeCommitTest.opensRegionWhoseOwnSpillsExceedOneCommit` was the expected failure. It counts the spills and bounds the memtable, and fails if the replay does not spill. It was not run on real processes.

**Tests.** The three cases of `LargeCommitTest`, and `LargeClusterTest.rejectsOversizedRowAndKeepsTerm`, failed without the fix. The spill ended 165 terms in a simulated minute.
`CompactionPolicyTest.mergesManySmallFilesOfOneJob` failed without the second fix. `LargeCommitTest.acceptsWritesAfterFlushOfMoreBlocksThanFileLimit` was stopped without a verdict there.
