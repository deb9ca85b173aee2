# A replica that differs under valid page checksums is never replaced

A model's review of the documented limits listed this. It is open, and was shown only in simulation.

**Effect.** Faulty memory can change a byte before its page checksum is computed. A conversion to shards then fails its parity check at every inventory, and the file keeps its replicas. `check` reports nothing. Block checksums still protect reads.

**Rejected by reasoning.** Deleting the replica that differs from the other two is unsafe: repair may have copied the wrong one, and the minority is then the only right copy. A fix needs the block checksums, which the file service does not know.

**Test.** `ConversionTest#reportsAndReplacesReplicaThatDiffersUnderValidPageChecksums` is the expected failure.
