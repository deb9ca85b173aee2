# A replica that differed under valid page checksums was never replaced

A model's review of the documented limits listed this. On real processes, one replica of a file and two of another got an inverted byte under a new page checksum, as faulty memory would cause. Only six of eight files were converted to shards, and `check` reported nothing.

**Cause.** The conversion failed its parity check at every inventory, and the file service could not tell which replica was right.

**First fix.** After a failed parity check, `check` warns, and the master streams each replica through `ChecksumScanner`, which verifies all block checksums and footers. If one replica passes, those that fail are marked as damaged, and ordinary repair replaces them.
The rejected shards are deleted at once. The next attempt would otherwise reuse them, and a restore from unlisted shards could.

**Rejected by reasoning.** Deleting the replica that differs from the other two: repair may have copied the wrong one, and the minority is then the only right copy.

**Cost.** The master reads three replicas for each rejected conversion, one file at a time and within the repair rate. That was not measured. A file server of 0.4.0 cannot mark a replica, so the warning stays until its upgrade.

**Second fix.** Only a conversion compared replicas, so in any other file the wrong replica stayed, `check` was silent, and reads of that block failed. The file servers now run the scanner themselves, also while they scrub, and report failures in their inventories. The master reads no replica any more.
A read that fails a block checksum tries each replica alone, or omits each shard, and asks the servers to verify the file. So does a compaction. A log replay that finds corruption asks too, and a later attempt reads the repaired segment.

**Cost.** The scrubber computes a second checksum. A block that is wrong in all copies is read up to ten times. Neither was measured.

**On real processes.** With two wrong replicas of a file, 41 of 22,650 gets failed before the second fix, and none of 33,961 with it. Both replicas were replaced within 40 s.

**What remains.** If no replica passes, the warning stays, and nothing is replaced. The scrubber does not compare a shard with its checksum, so a wrong one stays until [a read or backup meets it](backup-copies-a-differing-shard.md).

**Tests.** `ConversionTest#reportsAndReplacesReplicaThatDiffersUnderValidPageChecksums` and `#replacesDifferingReplicaOfFileThatIsNotConverted` were the expected failures. `DifferingReplicaTest` scans, compacts and replays with one right replica. `ChecksumScannerTest` and `SegmentScannerTest` invert every byte of a file.
