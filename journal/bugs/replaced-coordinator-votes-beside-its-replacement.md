# A replaced coordinator returned and voted beside its replacement

**Found by** an independent model tester. A coordinator lost its network, was declared lost, and was replaced at a new address. When its network returned, it served as a second member with its index.
One partition then gave two leaders, and none of 3,000 acknowledged rows was readable afterwards.

**Cause.** ZooKeeper knew a member only by its index. Only the status exchange compared addresses, and a running member ignored its rejection.

**Fix.** ZooKeeper's server id now includes a checksum of the member's address (`Ensemble.getServerId`). An election ignores the votes of an unknown id, and a leader refuses it as a follower.
Neither depends on what the old process has learned. That process also stops calling the leader, and reports the disagreement.
The tester's script now has one leader throughout, and reads all rows.

**Rejected.** A check in the guard alone would race with ZooKeeper's connections. A handshake on the quorum port would let one stalled peer block the leader's acceptor.

**Cost.** ZooKeeper's own log lines show 13-digit server ids. No stored format changes.

**Test.** `CoordinatorTest#admitsNoReplacedProcessAfterMove` failed without the fix.

## A replacement with the same address

Two live processes with one address have one server id. On real processes, the host name of a partitioned coordinator moved to an empty replacement, and the old process's network returned.
A later partition gave two leaders with different logs. The manual at first put that outside the fault model, which was no fix.

**Fix.** Each renewal of a disk starts a higher *incarnation* of the member, which the status exchange stores and spreads. Its random bits order two concurrent renewals.

- A follower sends its own incarnation and the leader's known one before ZooKeeper's first packet, and the leader refuses it if either side is superseded (`IncarnationFence`).
  The connection's own thread reads that header, so a stalled peer does not block the acceptor. It also has [the incarnations of the other members](uninformed-leader-admits-replaced-coordinator.md).
- The replacement starts ZooKeeper after a majority of the others has stored its incarnation, and none reports an earlier connection with the old process.
  Every later quorum of the old process would need one of them, so safety does not depend on what that process learns.
- A running process that learns of a higher incarnation stays unready until its restart. Otherwise the two would displace each other forever.
  Its disk epoch is ignored, which would make the replacement's disk old.

**Rejected.** A server id per disk would need a restart of every member's ZooKeeper at each replacement. A higher disk epoch alone would race with ZooKeeper's connections.

**Cost.** 60 bytes per connection to a leader, and two fields in `generations`. The header uses ZooKeeper's field `authLearner` through reflection.
A renewal that only an absent peer had stored [could supersede the next one](returning-peer-supersedes-replacement.md). The wait for earlier connections at first [had no bound](replacement-waits-for-dead-connection.md).

**Tests.** `DuplicateMemberTest`, with the mutants `superseded-*`. On real processes whose status exchange was blocked, so that the old one could learn nothing, there were two leaders before the fix, and one after it.

## What remains

A replacement that starts on a *copy* of the running coordinator's directory renews nothing if the peers know no later disk epoch. Both then have one incarnation, and a partition gave two leaders on real processes.
An incarnation per start would only narrow that: a restart does not wait until a majority of the others has stored it, and such a wait would end the restarts of a pinned quorum.
`DuplicateMemberTest#admitsNoProcessWhoseDirectoryCopyHasJoined` is the expected failure.

That conclusion was wrong, and [0.4.0 has an incarnation per start](coordinator-copy-votes-beside-its-original.md).
