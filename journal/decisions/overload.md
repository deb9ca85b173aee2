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
| Batches that span servers | Independent shedding: at 3 times the capacity, one batch in 27 would pass three servers | Admission of whole batches. At first, deadlines were also rounded to aligned time slots, so that all queues shed the same batches |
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
and 23, 63 and 50% after it (medians of 10,000 and 65,000 rows/s, without a violation). The later version also has the write linger. The next section has the causes.

On 3 cores that builds also used, that scenario gave 48% and 65% at 1.5 times before batch admission, and 77% at 3 times with it.
The faster decrease, the term for equal shares and the check of the log's delay were added together, and not measured alone.

1,000 small puts and gets a second on 8 cores, for 4 s beside another client's work, with a p99 of 3.5 ms when idle:

| heavy work | small operations' p50; p99 | heavy rate alone; beside them |
| --- | --- | --- |
| 64 regex scans of 100 rows | 5.4; 27 ms | 549; 573 scans/s |
| A bulk writer | 8.9; 57 ms | 267,000 (still warming up); 375,000 rows/s |
| 2 puts of 16 MiB | 10.7; 272 ms | 9; 8 puts/s |

## Why goodput still fell

The figures below are single runs on 8-core virtual machines with data in memory, whose speed varied by tens of percent. At 3 times the capacity the servers' loops
were 9 to 56% of one core in all, and the client's were saturated.

| cause | change | evidence |
| --- | --- | --- |
| New calls shared the client loop's task queue with the tasks that send and flush. A started operation passed that backlog twice more, and expired. `maxPendingBytes` did not count the backlog, so the heap grew too | `SubmissionQueue` starts 512 KiB of calls per task, and rejects on the caller's thread | Servers on 3 cores: from 8 and 9% of capacity to 65 and 73%. The generator could still not offer the whole load |
| Reads had windows of their own and kept their whole rate, while a batch needed room at three servers | A read at a congested server shares the outcome of the latest write | `OverloadTest`, with reads that cost half of the capacity: from 39% at 1.5 times and 28% at 3 times to over 90% |
| Time slots shed parts of batches that had been admitted | Removed | Not measured alone |
| The benchmark searched all failed rows of a stripe for each read | Bit sets | No gain by itself: 8% before, 9% after |
| With many slow clients no window fills. The backlog is in the servers, which rejected independent parts of batches | A request's limit on queueing delay depends on a hash of its client and the cluster time, which all servers share | Only `RequestSchedulerTest`. A generator with 256 clients saturated its own cores |

With the servers on 2 cores and the generator on 6, goodput was 39% at 3 times and 12% at 1.5 times before. After, it was 49, 69, 75, 86 and 98%, and 84, 101 and 106%.
That cluster is not stationary: its closed loop fell from 230,000 to 100,000 rows/s within 45 s. The final client, alternating with the old one on one such cluster, had 88 and 66% at 3 times
against 36 and 45%, and 93 and 90% at 1.5 times. The p99 often exceeded 50 ms there before the overload too, and only one of these four runs stayed within it from 5 s afterwards.

## Small operations beside heavy work

The settings were switched every 4 s within one run. Cells are medians of the one-second p99s of writes and reads in ms, and thousands of heavy rows a second.

| log backlog at which a bulk write waits | servers on 6 cores, generator on 2 | on 4 and 4 |
| --- | --- | --- |
| 1 MiB, before | 71, 45; 253 | 117, 82; 214 |
| 512 KiB, or an entry older than 4 ms | 44, 33; 168 | 64, 38; 158 |
| 256 KiB | 49, 37; 163 | 93, 53; 168 |
| 128 KiB | 46, 34; 122 | 67, 52; 157 |

No limit reached 25 ms, because all cores were busy, and a loop waited for one about as long as it ran. The default is 512 KiB. A limit on age was left out, as it would starve bulk writes on slow disks.
Whole warm runs had a p99 of 115 ms before and 51, 70, 90 and 104 ms after, against about 30 ms without the backfill, which kept 60% of its rate instead of 74%.
One run stalled small writes for 3 s when the backfill filled the memtables, so bulk writes now stop at 85% of the limits.

| beside 64 regex scans | writes, reads; heavy rows |
| --- | --- |
| Before | 30, 44; 39 |
| Bulk time counts fourfold | 31, 37; 42 |
| Also small requests inline, past queued bulk work | 29, 30; 35 |
| Also turns of 0.5 ms | 29, 27; 30 |

Only the inline execution was kept, since shorter turns take the scans below half of their rate. Whole runs show no gain from it: 37 and 42 ms before, and 38 to 75 ms after, against 8 to 19 ms without scans.
One later run, with other changes too and a capacity of 453,000 rows/s, had 23 ms while the scans kept 69% of their rate.
[large-puts](large-puts.md) has the third kind of heavy work.

## Cost in a healthy cluster

Shares of CPU samples at half of capacity, by the innermost class of this project:

| mechanism | share |
| --- | --- |
| Scheduler and fair shares | 0.33% of a region server |
| Timeouts of callers, request traces, write admission and the pause monitor | 0.17% of a region server |
| Send windows and admission | 0.1% of the client |
| `CallTracker`, which also tracks calls for rerouting | 3.1% of the client |
| `SubmissionQueue`, with the futures that its predecessor had too | 1.3% of the client |

A profile hides the cache misses that callers and the loop cause each other. In `bench workload puts`, a `SubmissionQueue` on a lock-free queue and a shared counter gave
161, 138 and 129 thousand puts a second, against 154, 151 and 148 without any. It now swaps buffers under a lock: 168, 157 and 146, alternating with 158, 154 and 155 without any, and 158, 154 and 137 lock-free.

## Open

- Goodput at 3 times the capacity is below the target of 90% on 2 cores. It was not measured on more than 3.
- The target of 25 ms is missed on these machines beside a backfill and large puts.
- Flushes and compactions fall behind during an overload. When the memtables are full, a server rejects all writes until a flush ends, which took 4 s on 2 cores.
