# Coordinators that returned to an older copy lost the later rows

A model-written review found it, as what remained of [one absent record](one-absent-record-deletes-data.md). In a simulation, all coordinators returned to a copy while
the file servers kept their data. Without a flush in between, a scan succeeded on the old records. With one, no master became active again, even after the current coordinators had returned.

**Cause.** A file server detected a disk that was older than its record, but took a record that was older than its disk for a failed publication.

**Fix.** A file server stores each disk epoch again after its publication. Only that server raises the epoch, so a lower one in its record proves the rollback,
however long the coordinators have run since (`CatalogRollbackCheck`). The server then does not register, or stops. That covers every kind of record at once.

- A new log segment advances the epoch immediately. The period of 2 s alone would miss segments that were filled within it.
- A seal compares the fenced servers' epochs with their records, so no takeover precedes a running server's next check.
- A fence appends the segments that a log's record lacks, if its last one is sealed and has entries (`UnlistedSegmentFinder`).

**Rejected.** A remembered zxid fails because the restored ensemble starts a higher ZooKeeper epoch. An override as a setting would stay in the configuration, so it is a file that the start deletes.

**Cost.** One more synced page per disk epoch, and up to one more epoch per new log segment and server. A fence of a log has two more reads in sequence. The time was not measured.

**What remains.** A copy is not detected if every file server's disk was last used by 0.2.0 or earlier, or was stopped before its next epoch. An old `/metadata-root` or a lost file record
beside *current* server records is detected only as before. No restore of directories produces that state.

**Tests.** `CoordinatorRollbackTest` and `LostRecordTest.keepsSegmentsThatOldLogRecordLacks` failed before the fix. `CatalogRollbackTest` covers the file server and the override.
