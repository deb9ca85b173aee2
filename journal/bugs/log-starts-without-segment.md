# A log started without a segment, and no master could become active again

**Found by** the random simulation in CI. It was a regression of [the rule that closed segments are unusable](closed-segment-counts-as-usable.md), and in no release.

**How it showed.** Four of the simulation's tests failed. Two runs that did not settle were traced: seed 677 of `keepsInvariantsUnderRandomFaults` and seed 131 of `keepsInvariantsWithAutomaticMerges`. After all faults had ended, each master's activation failed with `logId=... lists no segment`, so the cluster stayed down.

**Cause.** A log counted as started once it had listed a spare. Until that rule, it then always made the spare its current segment, which stays in the record. Now it skipped a spare whose writer had closed during the listing, and started without a segment. The master added the log to the metadata region's redo points. The log dropped its failed spares, and wrote an empty record. The master was killed, and its successors rightly refused an empty record, since that is how a lost one looks.

**Fix.** A log starts when it gets its first current segment, and at no other time. The last used segment never leaves the record. Region servers create their logs in the same way, so the fix covers them.

**Cost.** If the first spares close, the start waits for their replacements. Such a log could not have written before then either.

**Why it was missed.** The change to the choice of a spare had no test of its own, and the random simulation had not finished on that commit.

**Wrong guess.** The same change was suspected of making `CoordinatorRollbackTest` slow. One of its methods took 44 to 46 s with the change, without it, and before the log's retries existed.

**Tests.** `ReplicatedLogTest#replaysStartedLogAfterFailureOfAllSegments`, with the mutant `log-starts-with-current-segment`. `ReplicatedLogTest#keepsStalledSegmentIfWritersOfSparesAreClosed` and `closed-spare-is-no-roll-target` cover the choice of a spare.
