# A diverged leader replaced the data of the other coordinators

**Problem.** ZooKeeper sends a snapshot without a digest. A leader with a corrupt tree sent it to a lagging member, and the two formed the majority that [made the intact third retire its data](coordinator-serves-a-diverged-tree.md).
The vote counted a copy as an independent witness.

**Decision.** The vote is deleted. A tree must have the digest of its own last transaction, which each member can check alone.

| finding | result |
| --- | --- |
| A tree has changed without a transaction. It is checked before each proposal, append, commit and snapshot | The member reloads its disk. Under the vote it retired that intact disk |
| A snapshot at the end of the log lacks the digest of the last log record | The load fails, as for any corrupt disk |
| A received snapshot lacks the digest that now precedes it | The member discards it, and reloads its disk |
| A tree verifies, but a proposal would give it another digest | The member writes `zookeeper/diverged`, keeps its data, and stays out until an operator decides |

The file is needed because a member that stays out soon lags by 500 transactions, and would receive a snapshot after its next restart. Its peers count it as an empty disk, so they can restart meanwhile.

**Failed attempts.**

- The leader first checked its tree only when it logged its proposal. The followers had received it by then, and both marked themselves as diverged. The check now precedes `Leader.propose`.
- A mismatch after a commit first wrote the file too. It now causes only a reload, because a transaction that is applied twice during a shutdown would look the same. That race was reasoned, not observed.
- A snapshot at the end of the log was first compared only with its own digest. A test failed when the intact member joined just after the election: the leader had no cached proposals, and sent that snapshot to a member that did not lag.

**Rejected.** A halt of the whole ensemble at any mismatch would let one faulty member stop the cluster. A lagging member that demands two equal trees could not form a quorum with the leader alone.

**Cost.** A divergence between two disks that both verify no longer heals by itself. If the leader is the wrong one, both followers leave, and there is no quorum until the operator acts.
No known disk fault gives such a state, because a damaged log or snapshot fails its load, and is still replaced automatically.
A flipped bit in the leader's memory does not change its incremental digest, so it [kept sending a snapshot](leader-repeats-corrupt-snapshot.md) that the receiver discarded.

**Tests.** `DivergedMemberTest`, three tests of snapshots in `VerifiedDatabaseTest`, and the mutants `diverged-marker` and `snapshot-approval`.

## Trees that diverged under an earlier release

**Problem.** Such a tree verifies if its holder led afterwards, or received it as a snapshot. A lagging member copied it, and the intact third left the quorum.

**Decision.** A commit under this release shows that a quorum has compared the leader's digest with its own trees. A member stores that it has seen one (`has_verified_commit`), and reports it to its peers.
Until it knows of one, `SnapshotApproval` lets a snapshot with another digest replace its data only in two cases:

- A majority of the others reports equal trees, as for an empty member.
- Empty disks and declarations of loss have left too few other trees for a majority.

An absent, diverged or unloadable peer counts as a tree. The last matters because an intact follower under 0.2.0 logged a diverged leader's digests, and now fails its load.
The rule thus applies only from the upgrade to the first session of a server. A diverged leader gains no quorum, all three directories keep their data, and the lagging member reports why it waits.

| rejected by reasoning | reason |
| --- | --- |
| Catch up from the leader's log files, so that the member's own tree checks the digests | A log can have a gap before a new epoch, which would mark a healthy member as diverged. A purged log needs the snapshot anyway |
| Require the majority for every snapshot | A lagging member and one failed disk would always need an operator |
| Send no snapshot before the first commit | Coordinators that start before the servers would not all become ready |

**What is undecidable.** Let the leader L have tree T at zxid z and no log back to the zxid of the lagging member G. Take two histories.
In the first, T is right, because a transaction that G missed deleted a record. In the second, that transaction changed nothing, and a fault under 0.2.0 made the same change to L's tree before L led.
The disks of L and G are equal in both, so no rule that reads only those two can distinguish them. Neither does a third disk that contradicts T: in the first history, the fault was its own.
While the third has data, the ensemble therefore stops. Once it is empty, old or declared lost, T is the only current copy, and G takes it.

**Cost.** Before that first commit, a healthy ensemble also stops if a member needs a snapshot and no majority can synchronize without one. With three members, the third is then absent, is unloadable, or needs a snapshot too.
The operator starts it, or empties its directory. `copiesUnconfirmedTreeOnlyAfterUnloadableDiskIsEmptied` runs that.

**An approval must precede the connection.** `copiesNoDivergedDiskWithLongestLog` failed once on a busy machine, with the record missing on all three members.
The lagging member waited up to 1 s for an approval with the diverged leader's snapshot in its socket buffer. Within that second the leader was stopped and restarted with an empty disk,
which left too few trees to compare and so approved the buffered snapshot. A wait of 8 s reproduced it, once the third member had stopped earlier.
The approval is now sampled before each connection, and a member that had to wait reconnects. Counting the sender as a tree was rejected: the two other reasons for an approval have the same race.
`samplesSnapshotApprovalBeforeEachConnection` covers that without timing: its approval arrives just before the first snapshot is read. The mutant is `snapshot-approval-sampling`.

## A lagging and an absent member

**Failed attempt.** Before the first commit, the leader sent its log files instead of a snapshot if their zxids were consecutive, which rules out a gap. The lagging member's own tree then checked each digest.
It detected a diverged log in a new test, but `servesAfterUpgradeWithOneLaggingAndOneAbsentMember` still formed no quorum in 60 s.

**Wrong guess.** The refused snapshot is not what stops that pair. Both have restarted, and [wait for the absent member](../decisions/absent-replicas.md) before any election, as after every restart. The test now asserts that.
The catch-up would help only if the third member fails between that check and the first commit, or cannot load its data. It also excludes every real divergence, which has a new epoch or a gap. It was reverted.
