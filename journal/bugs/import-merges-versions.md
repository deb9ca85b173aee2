# An import into a millisecond table lost versions

An independent model tester imported 11,000 records with repeated keys into a family that keeps every version. The import exited with 0, and up to 52 versions were missing.
Every table that the gateway creates has millisecond timestamps.

**Cause.** The server rounds an assigned timestamp down, and a cell replaces the version with its timestamp. A bulk writer sends a key's next mutation as soon as the
previous one is acknowledged, which can be within the same millisecond.

**Fix.** For such a table, `RowLoader` waits for all outcomes, and then for 2 ms, between two writes of one key. `RepeatedKeyQueue` holds up to 16 MiB of
repeated records, so that many keys share each wait.

| rejected | reason |
| --- | --- |
| Timestamps from the importer's clock | A wrong clock would expire the rows, or hide later writes |
| The server adds 1 ms per write | Timestamps diverge from the clock at over 1,000 writes a second |
| A wait at each repeated key | A file that is sorted by key would be written one record at a time |

**Cost.** One key gets at most 500 versions a second, and the import's pipeline drains after each 16 MiB of buffered keys and records. Other tables, exports and `--timestamp-column` are unaffected.

**Test.** `TransferCommandsTest.everyRecordOfAKeyIsAVersionInAMillisecondTable` failed without the fix. `RepeatedKeyQueueTest` checks the order of writes and waits.

**A regression.** Another model tester stopped the cluster during such an import. Each queued version of a key then waited for a whole timeout, whatever `--max-errors` was.
Now a failed write rejects the queued records of its key, as a bulk writer does, and `--max-errors` failed writes reject all queued records. Each is reported with its line.
A failure from before the drain rejects nothing, since its outage may have ended, so a lasting outage costs a drain two timeouts.
`TransferCommandsTest.attemptsNoQueuedRecordOfAKeyAfterItsWriteHasFailed` failed without that.
