# A master of 0.4.0 drops the lifetime extensions for good

An independent model tester suspected it from the code. On real processes, a master of 0.4.0 took over after a correction of 40 days. A compaction erased 100 of 100 rows that were a minute old.

That master rebuilds the clock's row without the fields that it does not know, and its heartbeats carry no extension.

A region server now keeps its extensions under such a master. The row of the id counters holds a second copy, because 0.4.0 edits that row in place and so preserves unknown fields. A row of a new kind was no option, since 0.4.0 rejects one as corrupt.
Both copies drop an extension whose jump the old master has seen corrected.

The cost is one more row in a commit that changes the extensions. A region server of 0.4.0, or one that starts under that master, still lacks them, and a correction under that master creates none. That is the behaviour of 0.4.0.

Tests: `ClockReplicaTest.keepsExtensionsUnderOldMasterUntilTheirJumpIsCorrected`, `ClockMigrationTest.recoversExtensionsThatOldMasterHasDropped` and `LifetimeExtensionTest.storesExtensionsInRowThatOldMasterPreserves`.
