# Known bugs of other stores

Each row is a public bug of HBase, Accumulo, BookKeeper, TiKV, CockroachDB, YugabyteDB or ScyllaDB, and the
test that would find its counterpart here. The tests marked * were added when this table showed a gap. None of
them found a bug.

| bug | subject | test |
| --- | --- | --- |
| HBASE-4562, 3872 | A split's commit times out and is applied | `ClusterSimulationTest#keepsInvariantsWhenCommitIsLostOrDelayed`, `CommitRulesTest#rejectsDelayedSplitCommitAfterRollback` |
| HBASE-23693 | A server dies during a split | `ClusterSimulationTest#keepsInvariantsWhenProcessStopsAtAnyFailpoint` |
| HBASE-5986 | A listing misses a splitting range | Every `ClusterSimulationTest` run checks each listing for tiling. A listing is one snapshot and has no pages |
| HBASE-20893 | Daughters lack unflushed writes | `ScriptedScenarioTest#daughtersRecoverTheUnflushedRowsOfTheirParent` |
| HBASE-5665 | A daughter with references splits | `ScriptedScenarioTest#splitsToDepthFiveWithoutCompaction` |
| HBASE-5922 | A backward seek at the split key | `ReferenceTest#seeksOnAndBesideEachBoundInBothDirections` |
| Accumulo 998 | Files with no row in the range | `ReferenceTest#declinesToSplitWhenItsFilesHaveNoRowInItsRange` |
| HBASE-13331, 16527 | A read error counts as "no references" | `GarbageCollectionTest#keepsLiveFilesWhileCoordinationCallsFailDuringSplitsAndCompactions` |
| HBASE-6160 | A daughter is collected before its parent | `MetadataStateTest#collectsNestedSplitsInEveryOrderOfCompaction` * |
| Accumulo 608, 2322 | The collector's scan is cut short | `ScriptedRecoveryTest#masterTakesNoFailedReadForTheEndOfTheMetadata` * |
| HBASE-28884 | The old owner cleans up after a move | `ScriptedRaceTest#compactionThatOutlastsAMoveDeletesOnlyItsOwnOutput` * |
| HBASE-2312 | A pause during a log roll | `LogFaultTest#keepsAcknowledgedEntriesAndLeaksNoSegment` |
| HBASE-2231 | A dead server finishes a compaction | `CommitRulesTest#rejectsCompactionOfRevokedServer`, `ClusterSimulationTest#keepsInvariantsWhenProcessStopsAtAnyFailpoint` |
| HBASE-15252 | A timeout counts as the end of a log | `ReplicatedLogTest#neverTakesReadTimeoutForEndOfLog`, `FileRecoveryTest#neverTakesChecksumErrorForEndOfLog` |
| HBASE-13811 | The flushed position runs ahead | `ScriptedRaceTest#writeDuringAFlushSurvivesACrash` * |
| BookKeeper 2614 | A replica misses the fence | `RandomFaultTest#keepsEveryAcknowledgedAppend`, `FencingTest#rejectsLateCreateOfFileThatWasFencedWhileUnknown` |
| BOOKKEEPER-500 | A restart forgets the fence | `FencingTest#keepsFenceAcrossPowerLoss`, `FencingTest#keepsFenceAcrossLossOfTheDisk` |
| HBASE-5100 | A rollback reopens a moved region | `ScriptedRaceTest#moveWaitsForTheRollbackOfASplit` *, `ScriptedRaceTest#moveWaitsUntilLiveOwnerHasRolledBackItsSplit` |
| HBASE-3946 | A new master opens a split parent | `ScriptedRaceTest#newMasterNeitherOpensNorLocatesARecordedParent` * |
| HBASE-13895 | The owner aborts during a move | `ClusterSimulationTest#keepsInvariantsWhenProcessStopsAtAnyFailpoint` |
| TiKV 1682 | A read runs long after its admission | `ScriptedScenarioTest#aPausedOwnerReturnsNoOverwrittenValue`, `ClusterSimulationTest#servesNoStaleReadFromDeposedServer` |
| HBASE-5974, 16604 | A scan page is lost | `ReadTest#scansEachKeyOnceInOrderDuringSplitsMovesAndLostReplies` |
| HBASE-15325 | A wide row is cut by a move | `ScriptedRaceTest#scanReturnsWideRowsWholeWhileItsSourcesAreReplaced` * |
| HBASE-21621 | A reverse scan's sources change | The same test, in reverse * |
| Accumulo 3168 | Locations of several generations | `LocationCacheTest#keepsHighestEpochOfEveryKeyInAnyOrderOfArrival`, `ReadTest#scansEachKeyOnceInOrderDuringSplitsMovesAndLostReplies` |
| HBASE-7268, CockroachDB 10751 | A late redirect replaces a newer location | `LocationCacheTest#keepsHighestEpochOfEveryKeyInAnyOrderOfArrival` |
| HBASE-15390 | Overload evicts locations | `LookupTest#keepsLocationsDuringOverload` |
| HBASE-27531 | One error clears a server's locations | `LookupTest#coalescesLookupsAndNeedsNoneAfterSplitOrMove` |
| HBASE-20182 | A lookup finds a split parent | `ScriptedRaceTest#newMasterNeitherOpensNorLocatesARecordedParent` * |
| HBASE-21910, 3787 | A retry gets a new id | `RetryTest#appliesIncrementOnceWhenRepliesAreLost` |
| YugabyteDB 14005 | A retry reaches a daughter | `ScriptedScenarioTest#aRetryAfterASplitAndAMoveAppliesNothing` |
| Accumulo 537 | An old log revives a deleted cell | `ScriptedScenarioTest#aDeletedRowStaysDeletedWhileAnotherTablePinsTheLog` |
| ScyllaDB 20044 | One half drops a delete too early | `DeleteAndExpiryTest#keepsADeleteUntilTheOldestFileIsCompacted`, `DeleteAndExpiryTest#doesNotUncoverTheValueThatAnExpiredCellOverwrote` |
| HBASE-21475 | One write path lacks expiry | `ScriptedScenarioTest#cellsOfEveryWritePathExpireButNotByOneWrongClock` |
| HBASE-20066 | Sequence ids fall after a split | `ScriptedScenarioTest#daughtersRecoverTheUnflushedRowsOfTheirParent`. Files store no sequence ids |
| HBASE-22324 | Sequence ids above 32 bits | `SegmentDecoderTest#decodesLsnsAcrossThe32BitLimits` *, `ReadPathTest#keepsAnLsnAboveThe32BitLimit` *. No whole cluster has run at such LSNs |
| HBASE-14054, 710 | A clock steps back | `ScriptedScenarioTest#theLastWriteWinsAfterEveryClockStepsBack` |
