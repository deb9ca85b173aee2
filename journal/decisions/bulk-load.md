# Bulk load

**This is a design. Nothing of it is built.**

## Problem

`import` passes each row through the log, a memtable, a flush and compactions, so loading 100 days of history takes longer than its retention.
The target for `import --bulk` is five times the rows per CPU second, servers included.

## What skipping the log can gain

Three imports of 2 million CSV rows, with 153 bytes and 6 cells each in random key order, and a final flush. The cluster had 3 region servers on 4 vCPUs of a busy machine.

| CPU seconds | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| The command | 29.4 | 28.9 | 29.3 |
| All servers | 87.9 | 93.7 | 66.9 |
| The gain if the servers cost nothing | 4.0 | 4.2 | 3.3 |

So the target also needs a cheaper command, even before it sorts and compresses. It creates a `Cell` per field and a `RowMutation` per row, and could write packed mutations straight from the CSV buffer.
Profile that first. These runs exclude later compactions, which a sorted load also avoids.

## Design

1. **Sort.** The command sorts packed rows in bounded memory, spills runs to a temporary directory, and merges them. The sort is stable, so the last record of a key wins.
2. **Begin.** The master adds a loading snapshot, as for a restore. It returns the schema, the region boundaries, and one timestamp for cells without their own.
3. **Write.** Region servers write files with the snapshot's creator id, cut at those boundaries. The snapshot holds their references, so a failover loses none.
4. **Add.** A new table is a clone of the snapshot. For a serving table, each region follows `RangeDeleteHandler`: lock the range, flush overlapping memtables, and append the narrowed references in one CAS.
   A split or move that commits first fails the attempt, and the next one goes to the new owner.
5. **End.** Drop the snapshot. `BackupJobManager` can run steps 4 and 5 as a further kind of job.

## Open choices and traps

| subject | what reading the code showed |
| --- | --- |
| Who builds the files | `StoreFileWriter` is Java 25 and needs the compression libraries, while the client and the connectors are Java 17. A server must anyway read every row to verify a file and recompute its statistics, and rebuild its indexes and filters to trust them. So publish a simple format of sorted rows, and let servers run `StoreFileWriter` on it |
| Validation | `MutationResolver.validateMutation` has the rules for families, limits and timestamps, and must be shared. The row size limit needs a read of the existing row |
| Retention | A row needs the retention version of the schema at its commit. A rule change between steps 3 and 4 must fail the load |
| Applying once | A file id proves nothing after a compaction. The region record needs the load id and its applied key range, which splits and merges inherit, until the job ends. A merge can join a loaded region with one that is not |
| `CommitRules.checkFiles` | It rejects a file that an earlier commit introduced. Exempt the files that the loading snapshot references at that moment |
| The new references | They need the region's present `range_delete_sequence`, and the region needs the assigned timestamp in `max_timestamp_micros`. Respect `region.max-file-count` |
| Expiry | `TimeWindows` follows flush times, so 100 days that are loaded at once form one window, which is rewritten whenever a tenth expires. Cut files by cell time too, and date them by it |
| Backups | Those rewrites would also enlarge the incremental backups |
