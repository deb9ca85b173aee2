# The write-ahead log

## Problem

Every write waits for the log and every read for its barrier, so the log sets both latencies and
much of the CPU cost. It must also survive any file server or coordinator failing, and stop permanently
when it is fenced.

## Group commit

Three rules were considered.

| rule | one writer | under load |
| --- | --- | --- |
| Send every entry at once | best latency | three messages and three fsyncs per entry |
| Fixed delay before each send | pays the delay on every write | few fsyncs |
| One append in flight, and a least interval only after a request has had to queue | best latency | at most one append per interval |

The third is built (`SendPacer`), for appends and for barriers. A second append joins the pipeline
only when a batch has reached 1 MiB: a smaller one would queue behind the first fsync on the file
server and gain one network round trip. In simulation, 800 entries and 800 barriers at 8,000 a second
take at most 102 appends and 102 barrier messages. The 1 ms interval has not been tuned on real disks.

An acknowledged append proves what a barrier proves. A barrier uses the append only while appends
take less than the interval, so a slow disk does not slow reads that need no durable write.

## Rolls

Two spare segments are created and listed ahead of time, so a roll changes only memory. Idle spares
are probed twice a second; otherwise a restart of the file servers would be noticed only by the roll
that needs a spare.

A roll after a failure appends the unacknowledged batches again. Doing the same for a roll by size
looked simpler, but an entry larger than a segment would then fill each new segment and roll forever.
Continuing in the new segment without the repeats would let a crash leave a legal gap, which replay
could not tell from lost data. So a roll by size waits until no append is in flight.

## What a fenced log contains

"Drop repeated LSNs" is not enough once replay skips segments. A segment can end with unacknowledged
entries whose repeats in the next segment were torn. A replay that read the first segment would see
them, and one that skipped it would not. A segment therefore contributes exactly the entries below
the first LSN of its successor. The content is the same for every `fromLsn`, and any shortfall is
corruption. The record's `truncated_lsn` extends that check to the oldest segment.

## Deleted logs

A create with an unknown outcome can take effect after the log has been fenced and deleted. The
writer would find an open record, list a new segment and acknowledge writes again. A delayed fence
would likewise create an empty record, whose replay succeeds with no entries.

Refusing a record whose version went backwards leaves a hole: a delayed create followed by a delayed
compare-and-set reproduces the version. A watermark of deleted ids fails because logs are not deleted
in id order. A deletion now writes a permanent tombstone, and every use of a record checks it afterwards.
The cost is one read off the hot path per record change, and one bit per incarnation. A record per
tombstone came first, and would have grown by 365,000 records a year with 1,000 servers that restart daily.

## An entry that was too large to replay

A delete of some versions is logged with the cells that remain. One small request with 21 such deletes on an
8 MiB cell made an entry above the decoder's limit. It was acknowledged, and then no server could replay that log.
A batch now refuses its remaining rows, retryably, once it exceeds its request by 16 MiB.
