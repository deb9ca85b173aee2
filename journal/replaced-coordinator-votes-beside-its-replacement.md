# A replaced coordinator returned and voted beside its replacement

**Found by** an independent model tester. A coordinator lost its network, was declared lost, and was replaced at a new address. When its network returned, it served as a second member with its index.
One partition then gave two leaders, and none of 3,000 acknowledged rows was readable afterwards.

**Cause.** ZooKeeper knew a member only by its index. Only the status exchange compared addresses, and a running member ignored its rejection.

**Fix.** ZooKeeper's server id now includes a checksum of the member's address (`Ensemble.getServerId`). An election ignores the votes of an unknown id, and a leader refuses it as a follower.
Neither depends on what the old process has learned. That process also stops calling the leader, and reports the disagreement.
The tester's script now has one leader throughout, and reads all rows.

**Rejected.** A check in the guard alone would race with ZooKeeper's connections. A handshake on the quorum port would let one stalled peer block the leader's acceptor.

**Cost.** ZooKeeper's own log lines show 13-digit server ids. No stored format changes.

**Remains.** Two live processes with the same address, as after a host name has moved to a replacement, have the same id. That case was not run.

**Test.** `CoordinatorTest#admitsNoReplacedProcessAfterMove` failed without the fix.
