# A promotion or restore during a wrong jump keeps its extension

A model's reading suspected it, and the simulation showed it. It was not run on real processes. The clocks of two clusters jumped 200 days ahead together, as under one time service. A table that was promoted or restored before the correction kept expired cells afterwards.

Only a replica that follows its source [drops an extension](copies-lack-lifetime-extensions.md) again. Any other table kept it for good, which suspends expiry for the size of the jump.

Once the cluster's time is confirmed and cannot be behind, the master now settles each such extension: it drops one whose jump is in the future, and marks the others as final.
An unconfirmed step back drops nothing, because it may be the error. So the cells expire late until `clock confirm`, for which `check` asks.

The cost, not measured: a pass over the tables each second, and one change of the schema per such table.

What remains: a backup during the jump, and a restore after the true time has passed the wrong one. It equals a backup after the correction of clocks that were behind, whose cells must live. A refusal would make that backup useless, and no confirmation tells the two apart.

Tests: `LifetimeExtensionTest.confirmationDropsExtensionThatWasRestoredDuringSharedJump`, `ReplicaLifetimeTest.confirmationDropsExtensionThatWasPromotedDuringSharedJump`, and the expected failure `LifetimeExtensionTest.putExpiresLateIfRestoreFollowsTimeOfWrongJump`.
