# One slow disk failed backups of healthy files

A model tester found this on real processes, while checking [the first fix for backups of a differing replica](repair-spreads-a-differing-replica.md). One replica of a 305 MiB file was on a disk that read 2.9 MB/s. `backup create` copied nothing, and failed after 78 s. No release had the bug.

**Cause.** The first chunk waited until the first listed file server had scanned its whole replica. That wait grew with the file and had no hedge, while the client allows three calls of 25 s.

**Fix.** That scan is gone. A backup uses ordinary hedged reads, and the process that copies verifies the block checksums as the chunks arrive. So no call's duration depends on the size of the file.
Only after a mismatch does it copy the file again, from each replica alone or without each shard. `StoreFileScanner` moved to the protocol module, because that process can be a client.

**Rejected by reasoning.** Hedged scans would still time out if all three disks are busy.

**Cost.** One more CRC32C of each byte in the copying process, which was not measured, in place of one more read of each file. A mismatch costs up to nine further copies, each up to its first wrong block. A client now knows the framing and the versions of store files, so a later format must allow for that.

**On real processes.** With each of the three disks slow in turn, the backups took 4.1, 3.6 and 3.7 s.

**Tests.** `DifferingReplicaTest#backsUpIntactFilesWithoutScanByFileServer`, and `StoredDataTest#backsUpStoreFilesOfRelease` for the files of earlier formats.
