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

**`check` said only "no serving owner"** when the minimum length refused a seal, as a model's reading showed. It now adds the owner's last failure of a fence or an opening (`CoordinatorRollbackTest.checkNamesSegmentThatPreventsRecovery`).

## A copy after which no file server reached the coordinators

A model's reading of the fix left this as a known issue. On real processes, with the file servers partitioned from the coordinators since the copy, `count` gave 1,100 of 10,100 rows, and `check` was ok.

**Cause.** The only evidence was the disk epoch, which a file server must publish itself.

**Fix.** The client that changes the catalog delivers the evidence: it increments a counter per file server, and the server syncs the value in its identity file (`CatalogVersions`).
The same script now ends with three waiting file servers, and with all rows after the current directories, or one copy of all directories, have returned.

**Rejected.** A zxid, as above. One counter for the cluster, because the servers without evidence would raise it past the others. A wait for the next disk epoch, because writes would stop in such a partition.

**Failed attempts.** Seals first waited for the sync too. That prolonged flushes, and failed two seeds of `ClusterSimulationTest.hidesFileServerFailureWithin100Milliseconds`.
The first order of the identity file's pages ignored that the counter wraps.

**Cost.** Three writes to ZooKeeper, three calls and up to three synced pages per sealed file, and per listed or deleted log segment. A commit to the root has one of each per server of the master's log.
The start of a log and a master's activation wait for them. The time was not measured.

**Tests.** `CoordinatorRollbackTest.detectsCopyAfterWhichNoFileServerReachedCoordinators` and `detectsCopyThatPrecedesOnlyRootOfNewTerm`, and four tests of `CatalogRollbackTest`, failed without the fix.

## Two crash windows

A model's reading of that fix left both open. Both then showed in a simulation with the file servers partitioned from the coordinators, and were not run on real processes.

| crash | result | fix | test |
| --- | --- | --- | --- |
| After a log's roll past its copied spares, with 30 file servers | A scan returned 12 of 16 rows. Only servers that the recovery did not call had evidence | A listing also waits for the servers of the previous record's last segment | `CoordinatorRollbackTest.detectsCopyThatLacksSegmentOnOtherFileServers`, `ReplicatedLogTest.usesSegmentOnlyAfterServersOfPredecessorHaveStoredCatalogVersion` |
| Right after a flush | The cluster ran on the copy, and no master became active after the current directories had returned | The seal of a store file waits for the sync | `CoordinatorRollbackTest.detectsCopyThatPrecedesOnlySealOfStoreFile` |

The 100 ms test that had rejected that wait [measured slow coordinators](file-server-test-measures-slow-coordinators.md), and passes with it now.

**A third defect.** The fix changed the random choices of the test with nine file servers, and it failed. One server had received no evidence, ran on the copy, and then rejected the current coordinators.
It had done so before too, but no recovery had needed it. Each listing now also advances the versions of up to 8 random other servers, in the background.

**Cost.** Per listed segment, up to 11 more writes to ZooKeeper, calls and synced pages. Each flush or compaction output waits for one write to ZooKeeper and one sync more. The time was not measured.

## What remains

Disks that only 0.2.0 or earlier has used detect nothing. The rest needs file servers that have published no disk epoch since the copy:

- A log does not wait for failed servers. If none of the previous segment's servers responds at a listing, or repair had sealed that segment, only the random servers can stop the recovery.
- With over three file servers, one can lack evidence. It runs on the older coordinators, and afterwards needs the override to accept the current ones.

On real processes, three file servers were down from the copy until its restore, and two new ones took the writes. After the restore those two waited, but `count` gave 1,000 of 2,000 rows, and `check` was ok.
With the current directories and the override, no master became active. If the three had run once before the restore, all five waited, and the current directories gave all rows.

**Failed attempt.** A listing that requires two servers of the previous segment prevented the loss only by refusing all writes while those were down, although other failure domains were up.
A recovery cannot ask the servers with evidence instead: the old catalog need not list them, and they may be down.

A rollback of all coordinators is outside the fault model, but its detection is promised, so this is a known issue: `CoordinatorRollbackTest.detectsCopyAfterWhichAllServersOfItsSegmentsWereDown`.

Since 0.4.0, [a server with evidence halts the whole cluster](older-coordinators-halt-the-cluster.md), and that test passes.
