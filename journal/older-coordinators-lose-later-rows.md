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

**Tests.** `CoordinatorRollbackTest` and `LostRecordTest.keepsSegmentsThatOldLogRecordLacks` failed before the fix. `CatalogRollbackTest` covers the file server and the override.

## Gaps in that fix

An independent model tester found all three.

**A flush committed on the older coordinators** before the file servers had read their records. The file's record was in one history and the commit in a metadata segment of both,
so the table was unreadable once the current directories were back. Only a seal by recovery compared the epochs. `CatalogEpochCheck` now also runs after a writer's seal,
after the listing of a log segment, and before a deletion. It follows the first two writes, because a retry can carry either across the rollback.
It costs one read of the coordinators each. `CoordinatorRollbackTest.commitsNothingToOlderCoordinatorsThatFileServersCannotReach` failed without it.
Its flush case first passed, until the test had a larger segment size and flush size.

**The override lost rows from before the copy, and `check` was ok.** The old catalog had a deleted segment as open. A file server stores nothing for an unused segment, so it reports both alike, and recovery sealed it as empty.
After a segment's first durable append, its writer now records `min_length` in the background, and recovery seals nothing shorter. That costs one read and one write per used segment, and one more read at its seal.
Counting every overridden disk as old was rejected: each log has unused spares, which could then never be sealed.
A copy that precedes that write, or that an earlier version made, lacks the value. `CoordinatorRollbackTest.overrideDoesNotReplayDeletedSegmentAsEmpty` failed before the fix.

**Messages advised `declare-lost`**, which the manual forbids here. `check` omits it for a server that reports older coordinators (`NodeWaitsTest`).
A master cannot tell why a server is absent, so its messages refer to that server's `/health/ready` first.

## What remains

An old `/metadata-root` or a lost file record beside *current* server records is undetected. ZooKeeper has one history, and a restore yields a prefix of it, so this needs a copy after which no file server
published a disk epoch. That is a copy from the last 2 s before a stop, a partition of all file servers from the coordinators for the whole interval, or disks that only 0.2.0 or earlier has used.
The checks by clients also miss the epochs since their last probe. Later rows can then be lost without an error, which `CoordinatorRollbackTest.detectsCopyAfterWhichNoFileServerReachedCoordinators` shows as an expected failure.
A fix would make each new file wait for its servers' next epoch, so writes would stop in such a partition. It was not attempted.
