# On full disks, one waiting write stops all reads of large rows

An independent model tester filled the file servers' disks during an append of 32 MB. A get of a flushed row of 2 MB in another table then timed out until space was freed, in 2 of 2 runs.

**Cause.** It was a regression of the [shared budget for large rows](large-rows-on-many-shards.md). A request kept its reservation until its response, and a wait for disk space has no bound.
Reads of the waiting row had a similar effect: their held responses filled the shard's limit, and then it rejected every read.

**Fix.** A request that waits for a log without space passes its reservation on after 0.5 s (`RowReservation.suspendRequest`). Until it ends, the process rejects writes of large rows with `disk_full`, which bounds the retained memory.
A read of an entry that waits for space is rejected retryably, and is not held.

A second tester found two gaps in that rule. Responses that were held just before the disks filled stayed, and still stopped every read of the shard.
And the rejection was `UNAVAILABLE` for the whole call, so the client took the server for unreachable, and its gets of other rows waited for up to 30 s.
Now a held response is dropped once its log is out of space, and the rejection is `disk_full`, for each row or page.

A third tester found that gets of a waiting row of 32 MB delayed the shard's small reads by up to 7.3 s. A deferred read kept the LSN of its first attempt, so the rule saw no new entry, and the response was held for 0.5 s.
Each attempt now starts without an LSN. That is safe, because it consults its rows' entries again, and a flush waits for the log.

**Rejected.** Releasing every reservation before the wait for the log: each shard could then retain a full row with its log entry. A second budget for writes: a read of the waiting row would still hold the first.

**Cost.** A client that reads a waiting row repeats its call until the write is durable.

**Tests.** Both cases of `FullFileServersTest.servesLargeRowWhileLargeWriteHasNoSpace` failed without the fix, and the second without its rule for reads. So did `servesReadsAfterResponsesWereHeldWhenTheDisksFilled`, `rejectsOnlyTheWaitingRowOfAGet` and `rejectsOnlyTheWaitingRowOfADeferredGet`.
The first and third testers' scripts pass. No rerun of the second's is recorded.
The test's first versions passed without the fix: a large put is staged before it reserves memory, an unbounded wait outlasted the stall, and one client's gets share a request.
