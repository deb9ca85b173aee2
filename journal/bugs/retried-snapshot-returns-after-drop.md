# A retried `createSnapshot` recreated a snapshot that was dropped during the call

A model found it by reading, while it fixed [the same mistake for tables](expired-drop-deletes-recreated-table.md). In a simulation, the response to a creation was lost and the snapshot was dropped.
The retry then took a second snapshot of that name.

**Cause.** The master recognized a retry only by the request id in the snapshot's row, which the drop removes.

**Fix.** The transaction that drops a requested snapshot stores that id, in the list that dropped tables use (`DroppedCreations`). The master rejects the retry, and the client reports an unknown outcome.

**Cost.** The list holds 512 ids instead of 256, so the `counters` row has up to 4 KiB. Such a drop also writes that row.

**Remains.** After 512 further drops of tables or snapshots during one call, its retry is not recognized. The temporary snapshot of a backup is not recorded: its lease ends it.

**Test.** `CallOutcomeTest#retriedSnapshotCreationDoesNotRestoreDroppedSnapshot` failed without the fix, with and without a failover.
