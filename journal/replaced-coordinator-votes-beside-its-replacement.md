# A replaced coordinator returned and voted beside its replacement

**Found by** an independent model tester. A coordinator lost its network, was declared lost, and was replaced at a new address. When its network returned, it served as a second member with its index.
One partition then gave two leaders, and none of 3,000 acknowledged rows was readable afterwards.

**Cause.** ZooKeeper knew a member only by its index. Only the status exchange compared addresses, and a running member ignored its rejection.

**Fix.** ZooKeeper's server id now includes a checksum of the member's address (`Ensemble.getServerId`). An election ignores the votes of an unknown id, and a leader refuses it as a follower.
Neither depends on what the old process has learned. That process also stops calling the leader, and reports the disagreement.
The tester's script now has one leader throughout, and reads all rows.

**Rejected.** A check in the guard alone would race with ZooKeeper's connections. A handshake on the quorum port would let one stalled peer block the leader's acceptor.

**Cost.** ZooKeeper's own log lines show 13-digit server ids. No stored format changes.

**Remains.** Two live processes with the same address have the same id. On real processes, the host name of a partitioned coordinator moved to an empty replacement, and the old process's network returned.
A later partition gave two leaders with different logs for 22 s, until the run ended. There was one leader if the old process had been stopped.
If it had been declared lost, it left the election in the one run, but that depends on a race with its status exchange.

This is outside the fault model: the disk was not lost, and an operator started a fourth coordinator. The model and the procedures now require that the old process is stopped.
A server id per disk would need a restart of every member's ZooKeeper at each replacement. A higher disk epoch for the replacement would leave that race.

**Test.** `CoordinatorTest#admitsNoReplacedProcessAfterMove` failed without the fix.
