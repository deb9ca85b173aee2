# Copies, allocation and wake-ups on the write path

## Problem

At 200,000 rows/s, each of three region servers allocated 127 MB a second, and the cluster had 6.8 GiB resident.
These are profiles of one region server at commit `8f86cb5`, 8 s of CPU time and 4 s of allocation:

| event loop, 8.1 µs a row | share | allocation | share |
| --- | --- | --- | --- |
| `epoll_wait`, `send` and `recv` | 28% | Copies of write requests | 25% |
| Memtable inserts | 17% | Scan pages | 21% |
| Scans | 13% | Decoded blocks | 10% |
| Copying appends for the replicas | 4% | Unsent bytes of store files | 6% |
| Caching the output of flushes | 1.5% | Input of compactions | 5% |

Separately, 300 concurrent appends to a 1 MiB cell ended a region server with `OutOfMemoryError` in one run of four.

## What was built

| change | its own effect |
| --- | --- |
| **Large chunks count at their heap footprint.** A heap of 1,456 MiB held 961 arrays of just over 1 MiB with Shenandoah, and 726 with G1. `ChunkPool` rounds up to what the worst region size takes, so the count depends on no collector | The 300 appends passed in two runs of two, which alone proves little. A memtable holds half as many 1 MiB values as before |
| **An insert starts at its prefetched leaf.** Nodes have parent links, so an insert needs no path. A receipt first tries the last receipt's leaf | In process, 300,000 random rows, best round of three alternating runs: 775, 1,102 and 743 ns a row before; 548, 513 and 538 after |
| **One pooled direct buffer for all replicas of an append**, which `FrameWriter` queues by reference | One copy on the loop, not three for a log and up to five for a store file. |
| **Pooled arrays for write requests** | They replace the largest allocation |
| [A bounded young generation](heap-sizing.md#a-bounded-young-generation) | Most of the memory that is saved below |
| [Small writes linger](write-linger.md) in a busy client | See there |

In one later profile, which also has zstd and fewer merges, a server allocated 69 MB a second. The output of flushes and compactions took 1.0% of the loop, down from 3.6%: one copy and
a checksum to send it, and one copy to cache it. Inserts took 1.2 µs a row, down from 1.4. The console's request statistics and all clock reads were about 2% of the loop.

The last five together, against the same commit with them reverted. Three alternating runs on an idle machine, with three region servers of one loop each on 8 cores, 8 clients and
20,000 vehicles. The three loads ran in this order on one new cluster, for 10 to 20 s each, so the first includes most of the JIT compilation.

| load | figure | before | after |
| --- | --- | --- | --- |
| 80,000 single rows/s | Server µs a row | 95, 61, 73 | 87, 69, 76 |
| | Write p50; p99, ms | 13, 2.3, 2.7; 239, 9.8, 12 | 3.2, 2.9, 2.9; 20, 15, 12 |
| | Peak resident MiB | 6,508, 6,420, 6,361 | 4,387, 4,479, 4,315 |
| 200,000 rows/s in batches of 50 | Server µs a row | 23.4, 18.6, 20.3 | 20.6, 20.2, 20.1 |
| | Write p99, ms | 19, 17, 19 | 17, 17, 18 |
| 200,000 single rows/s | Server µs a row | 25.5, 22.9, 23.5 | 21.3, 21.5, 20.6 |
| | Write p99, ms | 20, 19, 17 | 15, 15, 16 |
| | Peak resident MiB | 6,626, 6,634, 6,670 | 5,273, 5,434, 5,269 |

**Wrong guess:** that fewer copies would show in the CPU time of batched writes. The profile promised under 1 µs a row, and equal runs differ by more. The cost is per message and per wake-up.

## Ownership

Tests and the simulation fill released memtable chunks, request arrays and the simulated transport's buffers with `0xDB`.

The first rule for write requests was that a handler owns every request's array. It was wrong: the master retries a rejected metadata write with the same request. One seed of the
simulation with scarce memory then failed with a malformed entry, where an array without poison would usually have passed. A request now records whether its array came from the pool, and releases only such an array.

## What was not kept, or not built

- **A minimum interval between the loop's polls**, so that each wake-up finds more work. The interval changed every 3 s within one run at 200,000 rows/s. The table has three periods of each.
  It saves up to 1 µs a row. But a write waits for the loop about three times, and a saturated loop never sleeps, so by reasoning it adds latency and no capacity. Latency per mode was within the run's noise.

  | interval | three loops, % of a core | their context switches a second |
  | --- | --- | --- |
  | None | 147, 131, 138 | 11,800 to 13,100 |
  | 250 µs | 142, 134, 113 | 8,700 to 10,300 |
  | 500 µs | 129, 113, 108 | 4,900 to 5,300 |

- **Caching flushed blocks on the background thread.** The cache would need a lock that a thread of low priority holds while the loop waits, to save 1.5% of the loop.
- **Memtables outside the heap.** Pooled chunks already cost the collector nothing, the engine's cursors work on `byte[]`, and the resident memory was garbage, not memtables.

## Pooled reads

A page waits for the read barrier inside a protobuf message, which has no release. So the transport owns an `ArrayScope` for each call, and releases it once the response is encoded.
A read takes its pages from that scope, and the blocks that it decodes for itself alone. A block that enters the cache is copied. Calls that are forwarded to another shard get ordinary arrays.

Pages and decoded blocks had been 31% of the allocation. At 400,000 rows/s, the pool's misses are now 4.7 MB/s of a server's 166, and the cache's copies 5.9.
**No gain in a read's own CPU time was measured.** The rest of the allocation is flat: no site has over 7%.
Restructuring `PlainCells`, one of the two largest, for escape analysis changed nothing.
