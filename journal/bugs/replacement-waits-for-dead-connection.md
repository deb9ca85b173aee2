# A replacement coordinator waited for a connection of its dead predecessor

**Found by** an independent model tester, as two regressions of the [incarnation fence](replaced-coordinator-votes-beside-its-replacement.md#a-replacement-with-the-same-address). No release had them.
An empty replacement starts ZooKeeper only when no peer reports a connection with the old process.

## The reporting peer dies

With five members, the replacement waited until its own restart, although the three others served.

**Cause.** The dead peer's last report counted forever.

**Fix.** A report no longer counts once a majority has answered later calls with the new incarnation, no such connection, and a leader other than the reporter.
A leader also admits no follower while it has such a connection.

**Safety.** The reporter may only be cut off, and still lead or follow the old process. The two need a third member. None of the other three was in their quorum after the report.
None can join it later: each refuses the old process, and the reporter refuses each of them. Three members have no such majority, so their wait is unchanged.

**Rejected.** Counting any majority without a connection is unsafe. A follower of the reporter has none, but completes the old process's quorum.

## The old process loses power while it receives a snapshot

The replacement waited until TCP gave up, about 15 minutes in the tester's run.

**Cause.** The leader's thread was blocked in a write, for which ZooKeeper has no timeout.

**Fix.** The leader closes a superseded follower's socket once ZooKeeper's deadline for its acknowledgement has passed, or ZooKeeper has shut down its handler.
It first sets `SO_LINGER` to 0 and shuts down the output, because the close of a TLS socket waits for a blocked write.

**Safety.** ZooKeeper tolerates the loss of a connection at any time. The leader still reports the connection until its thread has ended, so it processes no acknowledgement after its last report.

## Cost and tests

The status has one more field. In the second case, the replacement still waits for up to `coordinator.join-timeout` plus about 2 s, and the leader admits no other follower meanwhile.
An old process that keeps following, and does not learn of its replacement, prevents admissions until it stops or the leader changes.

On real processes, the replacement was still waiting after 60 s in each of these cases before the fix. The times are of one run each:

| case | the replacement serves |
| --- | --- |
| The reporting leader is killed | 0.6 s after the kill |
| Stalled snapshot | 11.6 s after its start |
| The same with TLS | 13.0 s after its start |
| The same with TLS, after the leader has lost its quorum once | 3.7 s after its start |

In `DuplicateMemberTest`, `startsReplacementAfterLeaderOfReplacedProcessHasStopped` and `startsReplacementAfterSnapshotToReplacedProcessHasStalled` failed without the fix.
The mutants `superseded-shared-quorum` and `superseded-admission` cover the safety conditions.
