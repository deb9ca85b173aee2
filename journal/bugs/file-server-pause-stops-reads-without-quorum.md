# Without a quorum of coordinators, a pause of two file servers stopped all requests until the quorum returned

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** Two of three coordinators were down. Two file servers paused for 7 s and resumed. Every get and put then failed with "reaches no quorum of its log's file servers". No data was lost.

**Cause.** A writer dropped a replica at its first failed call, and closed below two replicas. One outage therefore closed the current segment and both spares, and a new segment needs the catalog.

**Fix.** The writer of a log's last usable segment keeps its last two replicas, and repeats each failed append or barrier after 200 ms. It also reads the log's record. If the coordinators respond, it closes as before, and so records the final lengths that let a recovery do with fewer replicas.

The rules for an acknowledgement are unchanged. It needs two replicas that were never dropped, and `FENCED` closes the writer. A repeated barrier is a new call. A replica already accepted repeated appends, for forwarding: it acknowledges one only after the first has been synced, and rejects one that would leave a gap. No message or format changes.

After pauses of 7 s and 20 s, the tester's script now has no failed request at its first probe, 3 s later. The build before the fix failed all of them for 30 s.

**Rejected.**

- Keeping only the spares after a timed-out barrier, as the tester proposed. A stalled log rolls to both spares within seconds and sends its appends there, so those time out too. And each outage would use up a spare.
- Retrying in every segment. If two disks hang while barriers succeed, only an append's timeout makes the log roll.

**Cost.** That segment continues on two replicas, as it does after the failure of one server, until the quorum returns. A log's append keeps its buffer until the slowest replica has responded, which the lag limit of 32 MiB bounds.

**Tests.** `LogWithoutCoordinatorsTest#resumesAfterEachOutageAndKeepsAcknowledgedRows` repeats pauses, partitions, lost responses and refused connections, and then kills the owner. `FencingTest#retriedCallsCompleteOnlyOnTwoReplicas`, `FencingTest#rejectsRetriedCallsAfterFence`, and `RandomFaultTest` with retries. The mutants are `last-segment-retries` and `retry-stops-at-fence`.

## What remains

A log still waits for the quorum if no segment has two writable replicas:

- Two of its file servers restart (`resumesAfterRestartOfTwoFileServers`). A restart fences every replica, because no fence is stored.
- [Two disks fail a write](write-error-stops-log-without-quorum.md).
- One was dropped in an earlier outage, and another then dies (`resumesIfFileServerDiesAfterTimeoutOfAnother`). The dropped replica lacks appends, and its final length may be in the catalog.
- The segments closed while the coordinators still responded, and the quorum is lost before the file servers return (`resumesIfCoordinatorsFailDuringOutage`).

Each needs a segment that is created without the catalog, or a closed replica that becomes writable again. The recovery of a log relies on neither happening, so no fix was attempted.
