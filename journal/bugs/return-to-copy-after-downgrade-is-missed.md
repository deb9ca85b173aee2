# A token and a replica miss a return to a copy that was taken after a downgrade

**Found by** an independent model tester, on real processes, with only documented steps: upgrade, downgrade, stop and copy, start, upgrade, write, and return to the copy.

**How it showed.** The token resumed, and the replica stayed `following` with a discarded row. That is [the mix of two histories](stream-mixes-histories-after-return-to-copy.md) by another trigger.

**Cause.** The master of 0.4.0 that started after the copy added no restart id. Its upgraded successor was a running standby, and added one only to streams that had none. By the code, the same followed if an upgraded master died between a restart and its commit of the ids.

**Fix.** Each term stores its number once the ids that are due have been committed. A term adds ids unless it finds the number of its direct predecessor. That replaces the rule for streams without an id.

**Cost.** One more metadata commit in each term, in the background. A failover after a term that never became active also changes the schema versions of the tables with a stream. Neither was measured.

**Test.** `StreamUpgradeTest#addsRestartIdAfterTermThatMayHaveOmittedOne`, with the mutant `stream-without-restart-id`.
