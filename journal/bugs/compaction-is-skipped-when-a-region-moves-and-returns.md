# `table compact` succeeds without compacting a region that moves and returns

**Found by** an independent model tester, on real processes.

**How it showed.** A region moved to another server and back during `table compact`. Three replicas still held a deleted value 960 s after the command had succeeded.

**Cause.** A move or merge discards a running compaction's output, which the server reported as success. The master repeated the work only if the owner or range differed afterwards.

**Fix.** A server confirms a range only if nothing but splits replaced its regions from the start of the compaction to its last commit. The master repeats
[every unconfirmed range](snapshot-misses-rows-of-restarted-server.md).

**Cost.** A region that moves just after its last commit can be compacted twice.

**What remains.** A region that is moved again during every attempt is never compacted. The command then fails.

**Test.** `MaintenanceProofTest.repeatsCompactionOfRegionThatMovesAndReturns` failed without the fix.
