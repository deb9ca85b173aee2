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

The alternatives were rejected by reasoning, and none was built. Latency and CPU time have not been measured.
A client discovers regions one after another and builds each token from all cursors, which will be slow with thousands of regions.

For replication, a latest token that is taken before a snapshot precedes every change that the snapshot lacks. An exact start needs each range's last flushed position in the snapshot, which is not stored yet.
