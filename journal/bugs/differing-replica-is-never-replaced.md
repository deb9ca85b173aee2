# A replica that differed under valid page checksums was never replaced

A model's review of the documented limits listed this. On real processes, one replica of a file and two of another got an inverted byte under a new page checksum, as faulty memory would cause. Only six of eight files were converted to shards, and `check` reported nothing.

**Cause.** The conversion failed its parity check at every inventory, and the file service could not tell which replica was right.

**Fix.** After a failed parity check, `check` warns, and the master streams each replica through `ChecksumScanner`, which verifies all block checksums and footers. If one replica passes, those that fail are marked as damaged, and ordinary repair replaces them.
The rejected shards are deleted at once. The next attempt would otherwise reuse them, and a restore from unlisted shards could.

**Rejected by reasoning.** Deleting the replica that differs from the other two: repair may have copied the wrong one, and the minority is then the only right copy.

**Cost.** The master reads three replicas for each rejected conversion, one file at a time and within the repair rate. That was not measured. A file server of 0.4.0 cannot mark a replica, so the warning stays until its upgrade.

**What remains.** Only a conversion compares replicas. In a file that is not due for one, the wrong replica stays, and a read of that block from it fails its checksum. If no replica passes, the warning stays, and nothing is replaced.

**Tests.** `ConversionTest#reportsAndReplacesReplicaThatDiffersUnderValidPageChecksums` was the expected failure, and now has cases with one and two wrong replicas. `ChecksumScannerTest` inverts every byte of a file. `ConversionTest#replacesDifferingReplicaOfFileThatIsNotConverted` is the expected failure.
