# The heap of a region server under overload

## Problem

Offered more than it could write, on a busy machine, a region server ended with `OutOfMemoryError`. Its heap was 1,232 MiB, for 512 MiB of memtables and a 384 MiB cache. Even before that limit,
the collector ran constantly: in another run, on a host that also stole CPU time, it took a whole core, and throughput fell from 200,000 to 164,000 rows/s.

## Causes

- A memtable chunk had 64 KiB and a header, so only seven fitted a 512 KiB region of the collector. Chunks are now 64 bytes shorter.
- Nothing bounded the write requests that waited for blocks. They are now refused above 128 MiB.
- With full memtables, requests and jobs left the collector almost no room.

## Options for the room

| option | resident at 80,000 rows/s | result |
| --- | --- | --- |
| 1,232 MiB | 6.1 GiB | Fails under overload |
| 1,792 MiB, with a soft limit that follows the rate of collections, up and down | not measured | Stalls of 200 to 300 ms every few seconds at 200,000 rows/s. The likely cause is that returned memory had to be faulted in again |
| The same, only up (commit "Let the heap grow under load, and share one scheduling group") | 8.1 GiB | Generational Shenandoah filled the whole heap, whatever its soft limit |
| The same with Shenandoah's single generation | 7.0 GiB | The limit rose to 1,594 MiB anyway, and collections took four times the CPU |
| **A fixed 1,456 MiB** | see [performance.md](../../docs/performance.md) | Offered 380,000 rows/s for 50 s, no server failed, and the three collectors took 0.4 cores |

The fixed size moves the cluster further from its memory target of 6 GB. A server that survives overload is worth more. Memory that really follows the load needs
memtables outside the heap, and the engine's cursors work on `byte[]`.

## Large heaps and page faults

With a heap of 5 GiB, a closed loop's event loop spent over half of its time in the kernel, before and after these changes. Shenandoah starts no collection while much of the heap is free, so every
allocation touches new memory. `cluster start` now has a heap above 2 GiB collected every second. Cells are runs of 8 s after 45 s of light writes.

| a second | before | after |
| --- | --- | --- |
| Rows of `full-scan` | 1,226,000; 1,243,500 | 3,527,750; 3,566,500; 3,582,000 |
| Gets | 96,738; 78,083 | 240,639; 230,717; 281,717 |

Its effect on writes was not measured. Touching the heap at the start was not tried, because it would lengthen the start.

## A bounded young generation

At 80,000 rows/s a server had about 750 MiB live, but all 1,456 MiB were resident, because garbage cycled through the whole heap.
The collector's log explained why the soft limits above had failed: in JDK 25.0.3, generational Shenandoah compares `SoftMaxHeapSize` with the young generation alone.
`cluster start` now sets it to a quarter of the heap. A collection starts when the young generation has 15% of the heap, or, as before, when 10% of the heap is free. The maximum is unchanged.

Each row is one run at 80,000 rows/s of 55 to 70 s on a shared machine. The peak includes the preload and the audit, which run at full speed.

| option | vehicles | peak resident MiB, region servers; all servers | result |
| --- | --- | --- | --- |
| A young collection every second | 100,000 | 5,174; 6,819 | The heap stayed under 970 MiB until the audit's scans filled it |
| A collection when 40% of the heap is free | 100,000 | 5,373; 6,920 | Continuous collections, and 78 µs a row instead of 45. A soft limit below `-Xms` had been set at run time, and had no effect |
| **The soft limit, from the start** | 200,000 | 4,812; 6,493 | A collection about every 5 s, and 45 µs a row |

With 20,000 vehicles it [saves 1.2 to 2.1 GiB](buffers.md). With 200,000, the heap holds about 1,000 MiB after a young collection, and **the target of 6 GB is still missed**.
Outside its heap, a region server has about 300 MiB: 80 of freed native memory, 69 for the collector, 64 of socket buffers, and 56 of code and metadata.
A JDK that compared the soft limit with the whole heap would collect continuously, so check the collector's log after an upgrade.

Offered twice their capacity for 20 s, in one run, the heaps peaked at 1,365 MiB without a degenerated or full collection, and the cluster served again afterwards.
Its clients had no send window yet, and nearly all their writes timed out meanwhile. That run was stopped during its audit, and not repeated without the soft limit.

## One generation

In one start, a region server ended with a `SIGSEGV` in generational Shenandoah's `update_references_in_remembered_set`, on JDK 25.0.3. Adoptium's bug tracker reports rare crashes of that mode too.
The heap was also too tight: under overload, 1,170 MiB of 1,456 stayed in use, and collections ran back to back.

Memtables and cache slabs are now arrays that are never copied, and a server has about 300,000 objects. So one generation, which had cost four times the CPU, was tried again.
Cells are the three region servers' collectors at 400,000 rows/s, in one run each. The last two had a slower host.

| collector | % of a core | notes |
| --- | --- | --- |
| Generational Shenandoah | 32 | |
| Serial, with a young generation of 24 MiB | 14 | A full collection of 86 to 198 ms every 10 s |
| G1 | 6, without its concurrent threads | Pauses of 8 and 18 ms in the log's last cycle |
| Shenandoah, after each 133 MiB of allocation | 36 | Method entry barriers took another 4% of the event loop |
| **Shenandoah, after each 380 MiB** | 12 | |

**Wrong guess:** that Shenandoah's barriers made the event loops slow. Their CPU time was within 4% under the first three.

The heap now has 1,904 MiB, of which only the live data and the allocation between two collections are touched. A collection also starts every 5 s, which keeps that small at low rates.
File servers use G1, because Shenandoah with one generation took 18% of a core in the four of them, against 3%. Their pauses of about 5 to 10 ms come every 8 s, and a quorum does not wait for one.

With 133 MiB, the peak of all servers at 80,000 rows/s was 5,886 and 6,080 MiB, against 6,552 and 6,589 before. The larger step gives that up for a quarter of a core at the peak rate,
since the preload and the audit run at full speed: the peak is 6,958 MiB, so **6 GB is missed**.
