# A file server that found older coordinators stopped only itself

**Problem.** If the file servers of a copy's logs had been down since the copy, [they had no evidence of its restore](older-coordinators-lose-later-rows.md#what-remains).
The newer servers waited, while the others recovered the logs without the later rows, and deleted files that the current records needed. `check` was ok.

**Decision.** The server with the evidence creates `/file-service/halts/NAME` in the older coordinators (`HaltRecords`).

- `CatalogEpochCheck` reads the records, so no seal, deletion, new log segment or activation completes. That holds even for file servers that are cut off from the coordinators.
- Every file server reads them before each disk epoch, and rejects all calls meanwhile. Otherwise open logs would keep confirming reads that lack rows, and writes that a return to the current records loses.
- A server deletes its record when its own check passes: with the override file, or on an empty disk. `node declare-lost` deletes it too. The others then resume without a restart.
- A server whose name responds at another address exits without a record, so a stray process of a copied cluster does not halt the original.

The record is in the history that it condemns, so the current directories do not have it. A server that published a disk epoch before the halt rejects them in turn, is named by `check`, and needs the override.
An automatic override was rejected: that server cannot know whether writes were acknowledged under the copy.

**Cost.** One more read of the coordinators per check of a client, beside its other two, and per disk epoch of a file server.

## What no design can detect

Let every file server that has run since the copy be absent. All present disks are then, byte for byte, those after a power loss at the time of the copy. The cluster must serve in that history, so it serves in this one.
The copy need not even list the absent servers. The first of them to start halts the cluster, and keeps its files.
In four simulated runs in which it came 30 s late, no master became active on the current records afterwards, as in 0.3.0.

| rejected option | reason |
| --- | --- |
| After a restart of all coordinators, wait for every registered file server | One dead machine of 600 would stop every restart, and servers that the copy lacks are missed |
| Only defer deletions until then | A dead server would block purges and garbage collection until it is declared lost |
| Defer deletions for some minutes after each start | It only moves the limit, and delays the remedy for full disks |

**Not tried.** Without the current directories, the newer files stay on the disks but nothing reads them. A log segment does not name its log, so the catalog cannot be rebuilt from the replicas.
An offline export of their cells is possible, but could not order the deletes of different logs.

**Tests.** `CoordinatorRollbackTest#detectsCopyAfterWhichAllServersOfItsSegmentsWereDown` was the expected failure, and now also gets the rows back.
The limit was [narrowed later](older-coordinators-delete-current-files.md). `CatalogRollbackTest` covers the record and each way to end it.
