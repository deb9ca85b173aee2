# Overload

## Problem

At 1.5 times its capacity and with a 1 s timeout, 0.1.0 executed 311,000 operations a second and acknowledged 49,000 rows. The client sent everything at
once, so its backlog waited in socket buffers, and servers executed it after it had expired. The client also examined every stalled row every 50 ms.
Small operations waited behind a backfill or scans: in the connection, in the table's queue and in the log.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Where the timeout travels | A new frame type, which servers of 0.1.0 would reject. A field in each of five messages | The upper bits of the call id, which a server only echoes. It adds no byte, and either side may be old |
| Where the backlog waits | In the server. It reads 64 KiB per connection and poll, so most of the wait precedes the start of a duration | In the client, behind a `SendWindow`. An unsent operation costs the server nothing, and its outcome is known |
| The window's signal | Latency relative to the minimum, as in TCP Vegas: calls differ in cost a thousandfold | An eighth of the timeout. A healthy cluster is far below it |
| Order of the backlog | LIFO, which starves the oldest operations after an outage although all could finish | FIFO, and shedding of calls that would be late |
| Batches that span servers | Rejecting a batch on submission, with which one slow server fails the rows of all others | Deadlines rounded to aligned time slots, so that all queues shed the same batches |
| Shares of a server | A time share per client. Many clients would outweigh another table, and evade the pause after long steps | Time shares per table and class, and round-robin order among connections |

The rejected options were not built. The search for rerouted operations now examines about 1,000 per server and check, in round-robin order, and
continues while it finds some.

## Wrong guesses

- **Shedding the rest of a slot when its first call is late aligns the queues.** In `OverloadTest` it passed at 3 times the capacity, but at 1.5 times
  only 51% of the capacity was whole batches. At that load a difference between two queues' positions doubles with each slot. Giving every call the
  deadline of its slot's start removes that dependence.
