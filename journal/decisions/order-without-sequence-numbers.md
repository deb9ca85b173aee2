# Order by position, and receipts for every operation

## Problem

Deletes mask by mutation order, and mutations are ordered by owner and LSN. The direct way stores an
(epoch, LSN) pair with every cell and delete, and merges cell by cell.

## Decision: no stored sequence numbers

A region's sources form a list, oldest first, and each source holds one net change per row. The order
of the list is the (epoch, LSN) order, because redo points are replayed in order, memtables are committed
oldest first, and a compaction replaces adjacent files in their position. A row that exists in one
source, which is nearly every row of a time series, is copied as bytes from the socket to the log, the
memtable, the file and the response.

The price: compaction cannot pick files freely, and a row is the unit of storage, so reading one column
of a 100 MB row reads the row.

One case needed care. With a limit of one version, put at time 1, put at time 2, then delete time 2:
whether version 1 returns would depend on which files had been merged. The server therefore resolves a
delete of some versions before it logs it, into a delete of the whole column and the cells that remain.

## Decision: always look for the receipt

The first design skipped the duplicate lookup for a first attempt in the current epoch whose retry the
server had not seen. That needs an attempt flag, an epoch in every request, and a table of seen retries,
and a mistake in any of them applies a write twice.

Instead, an operation id contains the cluster time of its first attempt, and each source knows the
newest time among its receipts. A source that is older than the id cannot hold its receipt, so a fresh
operation checks only the active memtable, in the same tree descent that inserts it. Requests then need
no region id or epoch at all, and a split is invisible to a client's location cache.

A conditional write whose condition fails also logs a receipt. Without it, a delayed first attempt could
succeed after its retry had reported failure.
