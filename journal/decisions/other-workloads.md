# Large values, ascending keys, scans, the gateway and TLS

## The problem

Six named workloads ran at only 0.8 to 2.4 times HBase's rate, and the main job had never been timed through a gateway.
After the redesign of the write path, each ran once for 5 s under a profiler, in this order, on one cluster: 3 region servers of one shard and
3 file servers on 8 cores, with the memory of the comparison with HBase. Other work shared the machine and its disk.

| workload | a second | target | what the profile or the code showed |
| --- | --- | --- | --- |
| `reverse-scans` | 117,000, still rising | 140,000 | A cold JIT compiler. A later run on a warm cluster gave 191,000 |
| `full-scan` | 6.7 million rows | 7 million | The request statistics copied each page to count its rows: 10% of the region servers' CPU time |
| `deleted-rows` | 14,700 | 10,000 | It met the target, so the read path of tombstones is unchanged |
| `bulk` | 667,000 rows | 800,000 to 1.2 million | Busy event loops, a fifth of whose time was first-touch page faults |
| `time-ordered` | 260,000 rows | 370,000 | 1,600 rows in flight, and a commit interval of 4 ms |
| `large-values` | 821 | 1,350 | Every version was flushed, and a merge copied its row three times |

## Changes

- **An overwritten large delta is freed at once** (cb460cb). The memtable's periodic merge takes at most 1 MiB, so it never dropped a version of
  a large value. A write of over 128 KiB now runs the merge without an output. If no older cell survives, the older delta is replaced by its deletes.
  A real merge would have copied the value once more, also where it frees nothing. Tables whose retention rules have changed do not take this path.
- **Fewer copies** (cb460cb, 5051bc3). Adjacent selected cells are copied in one piece, and a read that selects one such run returns a view. The deletes
  of trimmed versions are inserted in place. The reader reports a page's row count.
- **A log batch of 256 KiB is not paced** (950b8b5), and may join the pipeline. The main job fills about that much in 4 ms at 400,000 rows/s on three logs,
  so lower rates should keep their commit count.
- **A gateway has several event loops** (1c56f48), each with its own client, so a call still crosses no thread. One connection still uses one loop.

The commit c9ea54d ran against itself with only these changes, alternately, on an otherwise idle machine. The workloads ran in this order on one cluster,
measured for 3 to 6 s each. Each row exercises mainly one change, but `large-values` has the first three together. No run had a wrong answer or a failed write.

| | before | after | server CPU per row, medians |
| --- | --- | --- | --- |
| `fleet --gateway`, closed loop of 256, no splits, rows/s | 179,750; 197,700; 184,380 | 302,250; 346,980; 295,120 | 25.5 to 21.6 µs, gateway included |
| `time-ordered`, rows/s | 225,638; 252,638; 248,450 | 320,213; 357,500; 321,975 | 8.9 to **10.5** µs |
| `large-values`, operations/s | 653; 972; 998 | 1,160; 1,182; 1,084 | 13.9 to 11.1 ms |
| `full-scan`, million rows/s | 2.25; 3.13; 3.41 | 3.03; 3.32; 2.87 | 1.07 to 1.14 µs: **no gain** |

## Single runs on the shared machine

- **TLS.** The same closed loop through the Java client gave 447,000 rows/s at 13.1 µs with TLS, and 455,000 at 12.3 µs without.
- **`time-ordered`** gave 431,000 rows/s with the unpaced batches, and 260,000 and 284,000 without.
- **zstd** took 12% of the region servers' CPU time in `tiny-rows` (1.70 million rows/s), and 8% in `many-columns` (27,800 operations/s). Both rates
  are above the ranges in the last comparison with HBase. Neither ran against a build without zstd.
- **`cold-reads`** of 2 million rows, with caches of 32 MiB, gave 108,000 gets a second at 55 µs, against 120,000 at 52 µs for 4490e16. With a cold compiler it
  was 52,000 against 65,000. These values select LZ4, and the profile had no sample of zstd's decoder. The difference is unexplained.

## Missed in the first round

- **`large-values`** and, on the idle machine, **`time-ordered`**. One run of `large-values` alternated between about 1,450 and 750 operations a second,
  probably with its flushes. A read or a compaction still loads a large row from every file that has it, since a pointer does not name its columns.
- **`full-scan`** ran at 6.7 million rows/s on a nearly new cluster, and at 3 million after write workloads, on the other machine. The probable cause is untested:
  a long scan adds decoded blocks only to free space, and nothing frees the decoded blocks of a dropped table. It then decompresses every block.
- **`bulk`** gave 712,000 rows/s: about 920,000 in most of the first five seconds, and 430,000 in the eighth. With two shards a server, it gave 484,000 with a cold
  compiler, and then 899,000. At 8.6 to 9.3 µs a row, 8 cores allow about 900,000. Flushes and compactions took 27% of the region servers' time, the collector 17%,
  and no single method over 8% of the event loop's.

## Second round

These runs used 8-core virtual machines, with 3 to 5 cores for the servers and the rest for the generator. Equal runs differed by up to 40%, so profiles are the better evidence.
Gets and short scans are in [read-coalescing](read-coalescing.md).

| change | cause | its own effect |
| --- | --- | --- |
| A repeated scan displaces idle decoded blocks (cfe5a9d) | The suspicion about `full-scan` was right: after `bulk`, decoding took 21% of the event loop | Decoding left the profile. 1.43 to 1.85 million rows/s, and 1.39 to 1.01 µs a row, in one run each |
| A pointer has the outline of its large value (6c37804) | Reads and compactions decoded every overwritten version | `large-values`: 544 operations/s before; 720, 781 and 839 after. The runs did not alternate |
| The client copies a response once (0544741) | protobuf 4.36 copies a direct buffer into the heap, and then each field | Not measured alone. Parsing had been 15% of the generator's time in `full-scan` |
| Pages of 1 MiB while a shard has no small requests (1fa68d6) | 2,000 rows took four requests and four barriers | By the page size setting, with about one busy shard: less server time a row in eight of nine alternating pairs, by a median of 24% |

- **Idle blocks.** Evicting by file would need the set of live files, which regions share. Instead, a scanned block replaces one that has had no lookup since the scanned block's previous one.
  **That alone failed** an existing test: a block at a page boundary is decoded twice in succession, so a single scan evicted hot blocks. A victim must now also have been idle for 65,536 decoded blocks.
- **Outlines.** The ordinary merge runs on the cells' keys, with each source's index as their value, and its output names the sources to load. So version limits, deletes and retired
  rules needed no second implementation.
- **Long pages** are not the default size, because they would delay dashboard reads, and a gateway bounds its memory by the number of pages.

### Wrong guesses

| guess | result |
| --- | --- |
| zstd had slowed `cold-reads` | 4490e16 gave 45,100 and 49,300 gets a second, and 8a40548 51,600 and 48,800, after 25 s of warm-up. The earlier difference did not recur |
| The commit interval still limits `time-ordered` | 184,000 and 212,000 rows/s with no interval, against 243,000 and 276,000. One event loop does all the work |
| Segment rolls limit `large-values` | 776 and 830 operations/s with segments of 128 MiB, against 781 and 839. A write is copied about seven times, and no copy takes over 3% of a region server's time |
| Two copies less, of about 15, would shorten the step of an append (54c973a) | During 30 appends to 15 MiB, another client's longest get took 525, 648 and 655 ms before, and 473, 700 and 730 ms after. No gain |

On that otherwise idle machine, a put of 15 MiB delayed its shard by up to 0.32 s, a read of 30 MiB by 0.21 s, and a write of 1.5 million cells by 0.62 s. Such steps are still not divided.

### A comparison that measured one region

A change to the generator (d3734f9, fixed in 7b2176d) damaged the split keys, so all rows were in the last of 48 regions. The comparison on 8 quiet server cores ran with it, at 1fa68d6.
It shows what one hot region serves: regionstore has one event loop for it, and HBase all cores. Cells are the three runs, of 6 s after 5 s.

| one region, a second | regionstore | `hbase-hsync` |
| --- | --- | --- |
| Gets, thousands | 243; 213; 222 | 109; 126; 136 |
| `large-values`, operations | 706; 750; 732 | 299; 434; 415 |
| `full-scan`, million rows | **1.86; 2.33; 2.48** | 3.07; 3.14; 2.95 |
| `bulk`, thousand rows | 395; 370; 392 | 239; 253; 209 |

In the same session f3f556b, which precedes this round and had 48 regions, gave 238,000 to 247,000 gets, 156,000 to 184,000 scans, 846 to 1,289 operations on large values,
and 3.1 to 4.3 million scanned rows a second.

### The whole round

8a40548 against fbd29b7 with the generator's fix, which also has that day's other changes. Each of three virtual machines ran one pair, on 4 server cores.

| a second | before | after | server µs an operation or row, medians |
| --- | --- | --- | --- |
| Gets, thousands | 166; 187; 145 | 196; 272; 186 | 15.7 to 12.8 |
| 12-row scans, thousands | 104; 110; 91 | 108; 130; 91 | 25.7 to 25.0: **no clear gain** |
| `large-values`, operations | 556; 603; 465 | 553; 705; 503 | **No clear gain**, but the read p99 fell from 169 to 190 ms to 65 to 99 ms |
| `full-scan`, million rows | 3.01; 3.35; 1.61 | 2.89; 3.46; 2.67 | 0.83 to 0.76: **no clear gain** |

## Version 0.1 against HBase

d11a510, on 8 server cores of a busy host. Cells are the median and the range of three runs.

| workload | a second | regionstore | `hbase-hsync` | ratio |
| --- | --- | --- | --- | --- |
| `time-ordered` | rows | **211,800** (168,281 to 256,856) | **183,669** (60,438 to 188,975) | 1.2 |
| `large-values` | operations | **542** (463 to 920) | **661** (464 to 672) | **0.8** |
| `large-values`, repeated | operations | **888** (765 to 923) | **537** (498 to 562) | 1.7 |
| `deleted-rows` | operations | **9,057** (8,525 to 11,258) | **4,944** (3,015 to 5,649) | 1.8 |
| `reverse-scans` | operations | **123,481** (67,722 to 188,328) | **69,490** (36,730 to 71,961) | 1.8 |
| `full-scan` | rows | **3,457,250** (1,957,250 to 3,469,000) | **3,135,500** (2,451,250 to 4,008,750) | 1.1 |
