# A retried `createSnapshot` recreated its snapshot after 512 other drops

**Found by** the model that wrote [the first fix](retried-snapshot-returns-after-drop.md), as what remained of it.

**How it showed.** Only in the simulation: the response is lost, the snapshot and 512 others are dropped, and the retry takes a new one. It was not tried on real processes.

**Cause.** The master remembers 512 dropped request ids, and took a forgotten id for a new one.

**Fix.** The master counts drops. The client reads that count first, and sends it with each attempt. If more than 512 drops have followed, the master rejects the request, and the client reports an unknown outcome if an earlier attempt may have arrived.

**Cost.** One more request per snapshot.

**Remains.** Released clients send no count, and neither do `createTable` and `cloneSnapshot`. `CallOutcomeTest#retriedCloneFailsAfterMoreDropsThanMasterRetains` shows a clone that returns in the simulation. No fix was tried.

**Test.** `CallOutcomeTest#retriedSnapshotCreationFailsAfterMoreDropsThanMasterRetains`.
