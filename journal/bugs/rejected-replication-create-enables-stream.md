# A rejected `replication create` leaves a change stream on the source

**Found by** an independent model tester, on real processes.

**How it showed.** The target denied the credential. The source table then stored every write for a day, and refused bulk loads, and the error said nothing of it.

**Cause.** The command enables the stream before it creates the replica, whose schema derives from the source's. Its undo removes only the target.

**Fix.** The command first makes a read at the target that needs the same right as the creation. So a denied command changes nothing, and a denied repetition leaves the source's record of the target.

**Cost.** Two more calls per command. The target's audit log shows the denial of that read.

**Test.** `SecureClusterTest#deniedReplicationEnablesNoChangeStream`.

## What remains

The target's master can still reject the table itself, as for its metadata quota. The stream then stays, and the error now says so and names the remedy. `ReplicaReconnectionTest#enablesNoChangeStreamIfTargetRejectsTable` is the expected failure.

Two fixes were considered, and not written. An undo that disables the stream could break a consumer that has started meanwhile, or revert a concurrent `table alter` to the same retention. A dry-run flag would create the table in a target of 0.4.0, which ignores it.
