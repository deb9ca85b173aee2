# One absent ZooKeeper record deleted replicas, logs and files

An independent model tester showed several faults of one coordinator that ended in the deletion of all replicas of a file, and found four more such places by reading.
The tests below lose or roll back one record in a simulated cluster. All failed before the fix.

| absent or old | what happened | fix | test |
| --- | --- | --- | --- |
| A file's record | Repair removed all replicas | The metadata and the log records must not reference the file. The master also waits 2 minutes for a commit | `LostRecordTest.keepsReplicasOf…`, `delaysRemovalOfUncommittedFileWithoutRecord` |
| A server in a file's record | Repair removed the only copies | Two listed servers must hold the file | `FileRepairerTest.keepsUnlistedReplicasWhileListedServersHaveNoCopy` |
| A log's record | The fence created an empty one, which was replayed, and the sweep deleted the segments | A record without a segment fails its replay. The sweep leaves all segments of a referenced log | `LostRecordTest.doesNotReplayLogWithoutRecordAsEmpty` |
| `/metadata-root` | A master became active on empty or old metadata | `RootVerifier` compares it with the logs and files | `LostRecordTest.doesNotReplaceAbsentRoot`, `doesNotActivateOnOldRoot` |
| Commits of the metadata | The sweep deleted the newer files | It stops while the metadata references an absent file | `LostRecordTest.sweepsNothingWhileMetadataReferencesAbsentFile` |

A tombstone for each deleted file was considered and not built. Replicas also return through a disk's rollback or a late copy, and earlier releases left no
tombstones, so a rule without them is needed in any case.

The 2 minutes were first counted by each file server, which forgot them at a restart and failed `RebalancerTest`.

**Cost.** A replica that misses its deletion stays 2 minutes longer. Removing one reads every log record, and a sweep that finds orphans lists the catalog twice.

**What remains.** [File servers detect](older-coordinators-lose-later-rows.md) coordinators that are old as a whole. If only one record is old, these rules do not detect old metadata whose files and log entries all still exist.
A file loses its replicas if only its record is lost, and its commit follows over 2 minutes later. No command rebuilds a lost record.
