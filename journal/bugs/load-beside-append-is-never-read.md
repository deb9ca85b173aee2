# A load beside an append was acknowledged and never read

An independent model tester loaded a cell without a timestamp while another thread appended to it. In 25 of 25 trials the cell had its old value with the appended text.

**Cause.** The load got its timestamp before its store file was written, and locked its range only afterwards. An append in between read the old value, and got a later timestamp. Increments, conditional writes and other loads had the same window.

**Fix.** A `WriteWatch` has the hashes of the file's keys, and sees every write and load from the timestamp on. If one has hit, the load writes its files again under its lock, with a new timestamp and without pacing.
Only one load of a region holds its lock at a time, so the second attempt cannot conflict.

**Rejected.** Locking from the start would pause a range for every load. Watching the range instead of the keys would repeat every load of history into a table that takes live writes. A timestamp in the file reference would change every reader.

**Wrong guess.** The test of two loads first delayed the earlier one's probe of the master. That delayed the later one too, since both share a connection. It now makes the earlier one wait for a flush.

**Cost.** 8 bytes per key during a load, and one hash per write to its region. After a conflict, the range rejects writes while one file is encoded. Neither was measured.

**Tests.** `BulkLoadTest.ordersLoadAmongConcurrentAppends` and `ordersConcurrentLoadsOfOneRowByCommit`, with the mutants `load-write-conflict` and `load-load-conflict`.
