# A coordinator keeps a transaction that was never committed, and a flushed table becomes unreadable

**Found by** an independent model tester, with a partition, a pause and a kill during an election. One member reported a file as sealed that was open on the others,
and a flush committed it.

**Cause.** An elected leader writes a snapshot of its whole log before it has a quorum. ZooKeeper's later truncation cuts only the log, and loads that snapshot again.

**Fix.** `ZooKeeperDirectory.truncateAfter` replaces it. It deletes the newer snapshots, cuts before the first newer record, and syncs. ZooKeeper's kept one record too many
if the target was in no log. If only a newer snapshot has the target, nothing is deleted, and the member copies the leader's data.

Three related paths came from reading ZooKeeper's source. Only the last was reproduced.

| path | change |
| --- | --- |
| A running snapshot includes the uncommitted records that a shutdown applies | The shutdown waits for it |
| A leader truncates a follower that reconnects, and still counts its earlier acknowledgement | A follower refuses a truncation within the leader's own epoch, and joins once those proposals are committed |
| A crash between a follower's log write and its epoch write made an intact disk count as corrupt | The load completes the epoch write |

**Failed attempt.** At first the load completed that write only for the accepted epoch. A fault run with failing syncs then rejected an intact disk:
a follower also catches up on the transactions of earlier epochs.

**Cost.** An election can wait for a snapshot. A follower that has refused a truncation reloads its data before each attempt.

**Tests.** `VerifiedDatabaseTest#truncatesSnapshotsWithTheLog`, `#truncatesToAZxidThatIsInNoLog` and `#keepsTheOnlySnapshotThatHasTheTruncationTarget`;
`CoordinatorDiskFaultTest#keepsDataAfterACrashBeforeTheEpochWasStored`.
