# Bulk load

## Problem

`import` passes each row through the log, its followers, a memtable, a flush and compactions, so loading 100 days of history takes longer than its retention.
The target for `import --bulk` was five times the rows per CPU second, servers included. **It reaches 2.8 to 3.2 times on 6 million rows, and 1.2 to 1.8 times on 100,000.**

## Options

Only the last was built. The others were rejected by reading the code, not by measurement.

| option | verdict |
| --- | --- |
| The client writes store files, and servers adopt them | `StoreFileWriter` is Java 25 and needs the compression libraries, while the client is Java 17. A server would have to decode every row and rebuild the indexes, filters and statistics to trust them, which costs about as much as writing the file |
| A master job stages all files in a loading snapshot, and then each region adds its references in one commit | The first design. A whole load would be atomic per region. But it needs job records, a lease, an exemption in `CommitRules.checkFiles`, and a restart of the load after a retention change. A region's part must also fit `region.max-file-count` at once |
| **The client sends 16 MiB of sorted rows to their region's server, which writes and commits a store file** | The master does not change, and the file has the server's own statistics. A crash leaves only an uncommitted file, which is collected like that of a flush. The cost: the unit of atomicity is one file in one region, not the whole load |

## Details that mattered

- **The commit follows the range delete's.** It locks the rows' range, flushes the region if a memtable has a row there, and adds the references in one CAS.
  Without the flush, an earlier delete in the memtable would mask the loaded row. The store file is written before the lock.
- **A region records key ranges, not file ids.** A file id proves nothing after a compaction, and a merge can join a loaded region with one that is not.
  The files of one load have adjacent ranges, which become one entry. [What a region remembers of them](../bugs/repeated-load-applies-twice.md) changed after 0.4.0.
- **The load id is random by default.** An id from the content alone would silently skip an import that deliberately follows a delete.
  With `--load-id`, [half of the id is the name's hash and half the rows' checksum](../bugs/resumed-import-applies-twice-after-record-turns-bad.md), so a reused id can neither skip other rows nor apply them over its own.
- **The first request carries the whole file,** and its server validates the rows of other regions too. Only then do the other regions get their parts, so an invalid file changes nothing.
- **Writes and loads share `MutationValidator`.** A schema change between validation and commit fails the attempt. A compaction that starts during the commit leaves retention versions unresolved, as in a replica.
- **A change stream refuses the load,** and a replica's source always has one. Reads of the range wait for the commit, so a stream that is enabled meanwhile has the rows in its first scan.
- **One file is in flight.** Ascending files of one load form one sorted run, so compactions leave them alone until a region has 100. One import therefore uses one server thread at a time.
- **Files are columnar at once.** That is 1.8 µs of a region server's 4.9 µs a row. The row format would improve the ratio below, but only by moving that work to a later compaction.

## Measurements

CSV rows of about 155 bytes and 6 cells, in random key order, went into a new table without split keys, and the table was then flushed. The local cluster had 3 region servers, and shared 3 vCPUs with the command.
It was warmed up with four imports of 2 million rows. The host was busy (load average 26 to 35), and stolen time was not recorded. Both commands are of the same build, and alternated.

| CPU seconds, command + servers | `import` | `import --bulk` | ratio |
| --- | --- | --- | --- |
| 6,000,000 rows, run 1 | 46.2 + 147.0 | 26.9 + 41.4 | 2.8 |
| Run 2 | 53.4 + 159.5 | 25.8 + 41.2 | 3.2 |
| Run 3 | 48.6 + 143.6 | 25.5 + 40.9 | 2.9 |
| 100,000 rows, run 1 | 4.8 + 2.9 | 4.5 + 1.7 | 1.2 |
| Run 2 | 5.1 + 3.1 | 4.8 + 1.9 | 1.2 |
| Run 3 | 5.5 + 3.3 | 3.4 + 1.4 | 1.8 |

- The large input took 67 to 73 s with `import`, and 43 to 45 s with `--bulk`. The small one is mostly the command's start and JIT compilation.
- The servers' figures include 0.29 CPU seconds a second that the idle cluster uses. Without those, the ratio on the large input is 3.2 to 3.5.
- `import` left 120 to 255 MB of files. A `table compact` took 28 to 35 CPU seconds more, and left 97 MB. `--bulk` left 76 MB. With that compaction, the ratio is 3.3 to 3.7.
- **On cold servers the ratio is 1.4.** One pair of runs with 2 million rows, on new clusters without an AOT cache and at a load average of about 100, took 158 and 110 CPU seconds. Each region server spent about 19 s in the JIT compilers, its start included.

## What the time goes to

A profile of 2 million rows, before the last two changes below:

| µs a row | part |
| --- | --- |
| 6.4 | The command: JIT compilers 1.5, sorting and spilling 1.6, garbage collection 0.5, parsing 0.9, merging 0.4, the event loop 0.6 |
| 4.9 | The region server: encoding the file 2.5, validation 0.8, the event loop 0.6, JIT compilers 0.5 |

The sorter first kept three objects per row. It now has two arrays and a radix sort, and the server skips the translation of family ids that already match.
The command then took 9.9 to 14.8 CPU seconds for 2 million rows, and 14.8 to 16.7 before. Those runs did not alternate, and the host's load fell between them, so this gain is not established. The server's change was not measured by itself.

The target needs 6.5 µs a row, and the load takes 11, of which 2 are the idle cluster. The wrong guess was that servers would cost almost nothing without the log, and that the CSV parser would dominate the command.

## Failures

A separate test made 97,000 comparisons with a model under kills, splits, merges and moves, and found no wrong answer. It and a reading of the code found these bugs, which are fixed:

- The bound on a row's size summed the largest rows of disjoint files, so a table with 100 values of 4 MiB refused a load of 14 bytes.
- Every file was assigned a timestamp, so one with only explicit timestamps was refused while cluster time was unconfirmed.
- A timestamp that the table rejects stopped the load part of the way, without a line number. The command now skips its record, as `import` does.

## Costs that remain

- Writes to a file's key range pause for a flush and a commit. The effect on the latency of the fleet workload was not measured.
- `TimeWindows` follows the time of the load, not of the cells. 100 days that are loaded at once form one window, which is rewritten as its cells expire, and those rewrites enlarge incremental backups.
- Files for different regions could be in flight together. That would shorten a load into a table with split keys, and reduce the idle cluster's share.
