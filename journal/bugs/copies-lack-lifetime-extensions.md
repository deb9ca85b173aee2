# Replicas and restores expire the cells that their source has extended

A model's reading of the code suspected it. On real processes, all hosts booted 40 days behind, took 100 rows with an age limit of 30 days, and were corrected. The source kept the rows. A restore in another cluster had none, and neither had a promoted replica.

The [lifetime extensions](puts-expire-when-clocks-are-corrected.md) existed only in the source's clock state. A backup's schema and the response to a replica's report now carry them, and the receiving table stores them in its schema.
A replica with correct clocks hides and erases those cells before the source is corrected. So it copies every row again, as after a relaxed age limit, if the extension exceeds 1% of its age limit and starts before its cutoff.

Two kinds of extension are not stored. One whose jump the receiver's time has not reached, [unless its source has confirmed it](restore-under-slow-clocks-drops-extension.md), comes from clocks that were ahead, and would suspend expiry until then. One that the receiving cluster tracks itself must shrink with a correction of that cluster's clocks.
Clamping an unreached extension to the present was rejected by reading: it grows with the time, and would restart a replica's copy again and again.

The cost, not measured: that copy, during which a promotion needs `--allow-incomplete`. Both clusters need an upgraded master.

## What remains

| history with a loss | equal history | why nothing is refused |
| --- | --- | --- |
| The source boots behind and takes puts. A promotion or backup precedes its correction | It boots correctly, and the replica's clocks are ahead, or the restore is that much later. The cells must expire | A promotion and a restore are what follows the source's loss, and no confirmation can reach a lost source. Backups would stop after every power loss |
| The source is corrected but unconfirmed, and the replica's clocks are behind at the promotion | The replica is correct, and the source has jumped ahead wrongly. The extension would suspend expiry | The same. An operator who confirms the replica's wrong time would pass such a refusal too |

Tests: `ReplicaLifetimeTest`, with an expected failure for each row, and `LifetimeExtensionTest.restoreInAnotherClusterKeepsLifetime`.
