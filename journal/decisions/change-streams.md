# Change streams

Polling by time misses late readings, and logs cannot be tailed: flushes and moves erase their lineage. So changes follow their keys.

| decision | rejected alternative |
| --- | --- |
| The position is a header of the logged mutations, so replays, followers and moves carry it unchanged | A new row entry format, which clients share |
| Positions share the table's timestamp sequence, whose maximum already passes between owners | (epoch, counter), which gives no watermark in time |
| An idle watermark is committed to the region record, on demand | An empty log entry, which no idle region pins. A lease, which would move cell timestamps ahead after a move |
| Followers also receive the table's highest position | Only their rows' positions: after a merge and a split, a range's watermark can come from other rows |
| Change files are store files keyed by position and row key. Daughters share them whole, and never concatenate them | A format of their own |
| A range delete is stored in the record, in the commit of its tombstone | A file per delete |
| The gateway serves any key range, and divides it only above 64 cursors | Merging regions by position, which makes a token one key, but delays every change by the 5 s of an idle watermark |

These alternatives were rejected by reasoning, and none was built.

## What a review changed in the first version

- **One request per server.** The first version polled each region every 25 ms. A table's regions share their memtable, so each poll scanned all of the server's new changes: quadratic in the regions, and
  1.6 million requests a second for 40,000 regions. Cursors that are caught up now share a request and one pass. Such a request never waits for a file, so a backlog delays no other range.
- **One copy in the memtable.** A change copied its mutations, which halved the rows per flush. It now points at the row's record if the bytes are equal.
- **Packed changes** replace a protobuf message and three copies per change.
- **Recovered changes** stayed invisible for up to 5 s on a region without new writes. They now trigger the watermark's commit.

The first version was never measured, so these have no gains of their own.

## Where the CPU time goes

One pair of profiles at 80,000 rows/s with 2 splits a second, on 8 CPUs of a busy machine, in µs per row:

| | no stream | stream with one consumer |
| --- | --- | --- |
| Region servers' background threads | 2.1 | 5.3 |
| Region servers' event loops | 18.5 | 20.1 |
| File servers | 14.3 | 14.6 |
| All servers, by the operating system | 46.9 | 51.5 |
| The client | 19.2 | 20.7 |

Most of the cost is the second compression of each row. Change files are ordered by time, so they cannot share the blocks of store files.

## Not built

Bulk load does not exist. When it does, it must reject a table with a stream, or give its files a position. Google's client rejects `DeleteFromRow` in a change, and has no mutation for a key range: see the manual.
