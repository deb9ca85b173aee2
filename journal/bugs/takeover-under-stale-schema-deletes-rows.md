# A server compacts under an old schema, and deletes rows that a relaxed age limit keeps

**Found by** an independent model tester, on real processes.

**How it showed.** A region server was paused while an age limit went from 15 s to 100 days. The host of the active master and the regions
then lost power, and the paused server resumed. All 1,000 rows were deleted, and `check` was ok.

**Cause.** A server keeps its map across incarnations, and opened regions under any version of the schema. A new master assigns regions at once,
but sends no map for up to 3 s while it confirms the time. A compaction in that interval applied the old limit.

A simulation showed a second way, without a takeover: an owner that gets no heartbeat, but can still commit, compacts by the old limit while the alteration waits for it.

**Fix.** The request to open regions has the durable schema versions, and a server with an earlier one rejects it retryably. This also covers a map
that is withheld or still loading. A compaction's commit names its retention version and its time, and the master rejects it if those rules were retired before that time.

Comparing only schema versions at the commit was rejected by reasoning: frequent alterations would then discard every long compaction.

**Cost.** A takeover by a server with an old schema waits for its map.

Reads during the alteration had [a bug of their own](relaxed-age-limit-returns-expired-rows.md).

**Tests.** `SchemaFencingTest.takeoverKeepsRowThatOnlyRelaxedAgeLimitRetains` and `rejectsCompactionUnderRetiredAgeLimit`. Both lost their row without the fix.
