# A repeated `replication create` reports the state from before it

**Found by** an independent model tester, on real processes. The converse was found by reading.

**How it showed.** After a move of the source, the command exited with 1 and an error about the old addresses, although it had worked. With unreachable seeds, it printed `following` and exited with 0.

**Cause.** The master kept the outcome of its last exchange by replication id, and each follower kept its last error.

**Fix.** Both belong to a `SourceConnection`, which each command replaces. The state is `starting` until an exchange on the new one has ended, and the calls of the old one are aborted.

A first attempt also discarded a success with the same seeds. `ReplicationTest` showed that a healthy replica then left `following`, so such a success stays valid.

**Cost.** The state is `starting` for about a second after a change of the seeds. Unreachable seeds still replace working ones, but the command then fails and names them.

**Tests.** `ReplicaReconnectionTest`: `reportsNoErrorOfEarlierSeeds`, `reportsNoErrorFromBeforeRepetitionWithSameSeeds` and `reportsNoSuccessOfEarlierSeeds`.

## What remains

The command awaits only the master's contact, as the tester suspected. If the region servers cannot reach the source, it succeeds, and the state becomes `failing` after two of their timeouts. `ReplicaReconnectionTest#reportsFailureIfOnlyMasterReachesSource` shows that in the simulation. A fix needs each region server to report its first contact. There was no time to try it.
