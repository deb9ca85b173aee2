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
| Batches that span servers | Independent shedding: at 3 times the capacity, one batch in 27 would pass three servers | Admission of whole batches, and deadlines rounded to aligned time slots, so that all queues shed the same batches |
| Shares of a server | A time share per client. Many clients would outweigh another table, and evade the pause after long steps | Time shares per table and class, and round-robin order among connections |

The rejected options were not built. The search for rerouted operations now examines about 1,000 per server and check, in round-robin order, and
continues while it finds some.

## Wrong guesses

- **Shedding the rest of a slot when its first call is late aligns the queues.** In `OverloadTest` it passed at 3 times the capacity, but at 1.5 times
  only 51% of the capacity was whole batches. At that load a difference between two queues' positions doubles with each slot. Giving every call the
  deadline of its slot's start removes that dependence.
- **Aligned shedding is enough for whole batches.** On a real cluster it acknowledged about 320,000 rows/s at 3 times a capacity of 354,000, but only 243,000 in whole
  batches. Our reading is that faster servers spent the shared CPUs on parts of batches that the slowest queue shed. A batch is now rejected on submission if
  a responsive server's queue is too long for it. This costs the batch's rows for healthy servers, and only when it would probably have failed in part.
- **A window can be forgotten when its server has no call.** After a sixteenfold loss of capacity every call timed out, the window returned to its initial 2 MiB,
  and the simulated goodput stayed at 0. Reduced windows are now kept.

## Measurements

Single runs on a shared host, with pinned servers. Capacity is measured before the JIT has finished, and rose by 28 to 37% in the first two runs, so **the shares
overstate the result**. Goodput counts whole batches.

| version and load generator, 5 cores | capacity, rows/s | at 1.5 times | at 3 times | p99 from 5 s afterwards |
| --- | --- | --- | --- | --- |
| Aligned shedding, random keys | 318,000 | 55% | 96% | 32 ms |
| The same | 354,000 | 91% | 69% | 46 ms |
| Final, `bench local --scenario overload`, 10 s | 280,000 | 120% | | 9 and 42 ms |

Three alternating pairs on an idle machine, with 7 s at 3 times the capacity after only 9 s of warm-up, **miss the target of 90%**: 7, 12 and 8% before this work,
and 23, 63 and 50% after it (medians of 10,000 and 65,000 rows/s, without a violation). The later version also has the write linger. The cause of the remaining loss is not established.

On 3 cores that builds also used, that scenario gave 48% and 65% at 1.5 times before batch admission, and 77% at 3 times with it.
The faster decrease, the term for equal shares and the check of the log's delay were added together, and not measured alone.

1,000 small puts and gets a second on 8 cores, for 4 s beside another client's work, with a p99 of 3.5 ms when idle:

| heavy work | small operations' p50; p99 | heavy rate alone; beside them |
| --- | --- | --- |
| 64 regex scans of 100 rows | 5.4; 27 ms | 549; 573 scans/s |
| A bulk writer | 8.9; 57 ms | 267,000 (still warming up); 375,000 rows/s |
| 2 puts of 16 MiB | 10.7; 272 ms | 9; 8 puts/s |

## Open

- The target of 25 ms beside heavy work is missed. A 16 MiB put is one step and one log entry, and every later write on its shard waits for it.
- Reads and writes have separate windows, so under overload more of the reads than of the writes succeed.
- The cost of these mechanisms per row in a healthy cluster has not been measured. The backlog after an outage, and 90% of capacity, were only simulated.
