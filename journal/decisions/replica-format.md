# Replica format and disk I/O

Log segments have since moved to [a shared journal](shared-journal.md), which keeps these pages.

## Problem

A log commit must cost one write and one sync, a torn write must not damage an acknowledged append,
and a checksum error must not look like the end of a log. Store files need random reads of a few KiB
with no index.

## Options

| option | verdict |
| --- | --- |
| A data file and a checksum file | Two syncs a commit. Not built |
| Packed records, with the last block rewritten by each commit | With direct I/O, a torn rewrite destroys acknowledged bytes. Not built |
| Two alternating copies of the last block | The block's final position can hold the only acknowledged copy when it must be overwritten. Not built |
| **Self-describing 4 KiB pages; every commit starts a new page** | Chosen |

Each page names its file, its index, its offset in the content, and how many pages had been synced
when it was written. The last field tells corruption from a torn tail: an invalid page below it had
been synced. Only corruption within the last commit stays ambiguous.

The price is padding. A 600-byte commit takes 4 KiB, so a log of single-row commits takes about 7 times
its size on disk, and a read of it needs a binary search. Store files are sent in whole pages and lose 0.8%.

A finished replica's length is in page 0, not in its name, because all three servers would rename at the
same moment, and a rename is not safe against power loss on a file system without a journal. Page 0 is only a
hint: it is believed if the page after the end that it states is invalid, so it needs no sync.

## Measurements

`FileServiceBenchmark`: 4 servers and 3 clients in one JVM, loopback, one virtio disk, open loop, 5 s a row.
CPU is the whole process's, so it covers the writer, three replicas, the load generator and the JIT compiler.
**The 32-core machine ran unrelated builds and clusters at a load average of 39 to 60.** The latencies mostly
measure that. Ranges cover three alternating runs.

| load | variant | p50 ms | p99 ms | CPU µs an append |
| --- | --- | --- | --- | --- |
| 1,500/s of 600 B | direct, recycled | 1.6–4.6 | 9–44 | 940–1,760 |
| | buffered | 1.8–3.9 | 10–19 | 1,290–1,660 |
| | not recycled | 2.9–5.5 | 13–133 | 1,440–1,460 |
| 3,000/s of 12.5 KB | direct, recycled | 3.7–9.2 | 17–72 | 740–860 |
| | buffered | 5.8–7.8 | 24–88 | 660–860 |
| | not recycled | 3.8–8.7 | 46–72 | 760–860 |
| 3,000/s of 78 KB (234 MB/s) | direct, recycled | 5.6–201 | 38–639 | 840–920 |
| | buffered | 5.6–9.6 | 39–150 | 920–1,040 |
| | not recycled | 12–483 | 109–1,362 | 770–920 |
| 750/s of 312 KB (234 MB/s) | direct, recycled | 4.0–18 | 27–119 | 2,760–3,130 |
| | buffered | 5.3–16 | 27–545 | 2,930–3,970 |
| | not recycled | 9.5–307 | 91–850 | 2,690–3,340 |

| other | result |
| --- | --- |
| Store file, direct | 126–314 MB/s, 5.1–12 ms of CPU a MB |
| Store file, buffered, synced at each commit | 88–302 MB/s, 7.2–23 ms of CPU a MB |
| 3,000 appends/s of 12.5 KB beside an unthrottled store file on the same event loop | p50 6.3–14 ms, p99 76–155 ms |
| 15,000 reads/s of 2–16 KiB from one file, page cache warm | p50 0.6–1.0 ms, p99 7–17 ms, 130–170 µs of CPU |
| The same, page cache cold | p50 2–65 ms, p99 444–1,118 ms, 200–250 µs of CPU |
| Fence and seal with an append in flight, catalog in memory | p50 1.6–2.2 ms, p99 14–26 ms |

Direct I/O took less CPU for store files in two of the three rounds, and about the same in the other. For
appends the noise hides any difference between direct and buffered, and the gain of recycling is suggested
but not proved. Both stay, because they keep logs out of the page cache and out of the block allocator.
Repeat these runs on an idle machine before relying on them.

## What the profile says

- An append costs about the same at 600 B as at 78 KB. The two largest entries are the kernel's task switch and
  the spinlock release that ends a wake-up (23% together). Under this load, fewer and larger commits did not lower the CPU per MB.
- Store files have a flat profile: socket writes 15%, socket reads 7%, disk writes 7%, and no copy above 5%.
- Not tried: answering a page-cache hit on the event loop with `preadv2(RWF_NOWAIT)`, which would save two hand-offs a read.

## Wrong guesses

- The first recovery scan read the whole file, including all the stale pages of a recycled segment. It now ends after 8 MiB of invalid pages.
- A replica that lacked a range was asked first for every later read. A failed read now lowers its server's rank, as a slow one does.
