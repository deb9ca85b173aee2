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
A flipped bit in the leader's memory does not change its incremental digest, so it keeps sending a snapshot that the receiver discards, until it restarts.

**Limit.** A tree that diverged under 0.2.0 or 0.3.0 verifies if its holder led afterwards, or received it as a snapshot.
A member that needs a snapshot has no transaction in common with its end, so it cannot tell that leader from a healthy one, and copies its tree.

**Tests.** `DivergedMemberTest`, three tests of snapshots in `VerifiedDatabaseTest`, and the mutant `diverged-marker`.
