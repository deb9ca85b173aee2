# A retried `createSnapshot` recreated its snapshot after 512 other drops

**Found by** the model that wrote [the first fix](retried-snapshot-returns-after-drop.md), as what remained of it.

**How it showed.** Only in the simulation: the response is lost, the snapshot and 512 others are dropped, and the retry takes a new one. It was not tried on real processes.

**Cause.** The master remembers 512 dropped request ids, and took a forgotten id for a new one.

**Fix.** The master counts drops. The client reads that count first, and sends it with each attempt. If more than 512 drops have followed, the master rejects the request, and the client reports an unknown outcome if an earlier attempt may have arrived.

**Cost.** One more request per snapshot.

**Tables.** `createTable` and `cloneSnapshot` had the same fault, also seen only in the simulation, and now send the count too, for one more request each. Any grant permits its read, and a master of 0.4.0 returns none. A clone that drops its snapshot needs none.

**Remains.** Released clients send no count.

**Test.** `CallOutcomeTest#retriedSnapshotCreationFailsAfterMoreDropsThanMasterRetains`, `#retriedTableCreationFailsAfterMoreDropsThanMasterRetains` and `#retriedCloneFailsAfterMoreDropsThanMasterRetains`.

**A wrong test.** The added request changed the simulation's random choices, and `MultiScanTest#stopsAllScansWhenOneFails` saw two requests instead of one. A trace showed that the failing scan's lookup had chosen the delayed connection, so the first page arrived before the failure. The test now asserts that no request follows the failure, for eight clients, and again demands exactly one request wherever the lookup took another connection. It passed with 30 seeds, and fails without the two checks that stop the other scans.
