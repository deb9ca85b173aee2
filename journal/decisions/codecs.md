# Codecs and block size

## The problem

At 200,000 rows/s the fleet job wrote 500 MB/s to store 87 MB/s. Each row is written to three log replicas, three
replicas of a flush, and again by compactions, so the codec scales all of that. LZ4 stored a 434-byte row in 173 bytes.
It finds repeats, but has no entropy coding, so every digit costs a whole byte.

## The decision

`AdaptiveCompressor` selects zstd level 1, LZ4 or no codec for each section of a file and for each log, by probing the data.
Blocks stay at 8 KiB. The compressed block cache holds the stored form, so it has 1.7 times the rows in the same memory.

`bench local --cpus 0-7 -- --rate 200000 --vehicles 100000 --warmup 20s --duration 20s`, ee4fe53 against 91dfa7c,
alternately on an idle machine. Disk bytes are the device's, over all rows including the preload, so they are lower than in a long run.

| three runs each | LZ4 | adaptive |
| --- | --- | --- |
| Stored bytes a preloaded row | 173, 173, 173 | **99, 99, 99** |
| Disk bytes written a row | 1,662, 1,656, 1,664 | **956, 958, 954** |
| Server µs a row | 25.5, 21.8, 22.4 | 25.2, 24.1, 25.5 |
| Write p50, ms | 6.9, 6.3, 6.4 | 7.0, 6.9, 7.2 |
| Write p99, ms | 21, 15, 17 | 21, 22, 20 |
| Read p99, ms | 13, 10, 11 | 12, 12, 12 |
| Split stall p99, ms | 22, 17, 16 | 27, 27, 23 |

The expectation was that moving fewer bytes would repay zstd's CPU time. **It did not**: on this machine, whose disk kept up with LZ4,
42% fewer bytes cost about 2 µs a row and some latency. zstd is the default because the job keeps three replicas for 100 days.

A later 12 s profile of the region servers at that rate found 3.6 of their 13.9 µs a row in the codecs: 1.9 to compress blocks, 0.9 to compress
the log on the event loop, and 0.4 each to decode for compactions and for reads. The probes' LZ4 calls took 0.06. Not built: LZ4 for flushes and zstd only
for compactions. By the table below it would save about 1 µs a row, and write 230 to 290 more bytes.

## Codecs on one thread

Cells are stored bytes; compression ns; decompression ns, per row of 447 bytes with its framing. They are the best of seven passes
on a busy machine, so times vary by a third. "Binary" rows are 104 integers in a random walk. "Padded" rows are those of the named
workloads: one third random bytes. "Tuned" is level 1 with a minimum match of 6 bytes and a hash table of 2^11 entries.

| data, block | LZ4 | zstd -3 | zstd -1 | zstd 1 | **tuned** | zstd 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Fleet, log order, 2 KiB | 349; 427; 93 | 269; 1,011; 362 | 257; 1,585; 552 | 181; 2,403; 1,042 | 181; 2,290; 969 | 184; 2,209; 794 |
| Fleet, log order, 8 KiB | 271; 529; 107 | 224; 786; 293 | 211; 1,062; 337 | 138; 1,513; 632 | 136; 1,351; 585 | 145; 2,078; 699 |
| Fleet, log order, 100 KiB | 231; 440; 74 | 208; 483; 159 | 194; 710; 227 | 123; 796; 281 | 120; 706; 240 | 130; 1,301; 334 |
| Fleet, 2 rows a vehicle, 8 KiB | 214; 606; 105 | 188; 740; 275 | 180; 1,035; 313 | 118; 974; 617 | 117; 910; 387 | 123; 1,372; 463 |
| Fleet, 12 rows a vehicle, 8 KiB | 177; 293; 57 | 159; 386; 112 | 154; 484; 134 | 103; 790; 301 | 101; 762; 301 | 106; 1,408; 397 |
| Fleet, 12 rows a vehicle, 16 KiB | 166; 418; 80 | 150; 553; 172 | 145; 643; 174 | 93; 911; 359 | 92; 797; 322 | 95; 1,150; 362 |
| Fleet, 720 rows a vehicle, 32 KiB | 151; 356; 67 | 139; 452; 134 | 134; 486; 124 | 85; 673; 260 | 84; 645; 232 | 88; 1,006; 275 |
| Binary, log order, 100 KiB | 336; 597; 133 | 323; 819; 238 | 299; 1,073; 290 | 222; 1,262; 394 | 220; 1,694; 479 | 223; 2,723; 541 |
| Binary, 12 rows a vehicle, 8 KiB | 173; 751; 162 | 151; 847; 357 | 127; 1,130; 440 | 99; 1,619; 701 | 98; 1,568; 692 | 102; 1,806; 662 |
| Padded, 8 KiB | 161; 208; 63 | 156; 297; 48 | 153; 419; 52 | 153; 692; 50 | 154; 808; 52 | 152; 842; 41 |
| Random values, 8 KiB | 434; 219; 16 | 433; 311; 32 | 431; 471; 34 | 431; 639; 35 | 432; 736; 43 | 430; 1,750; 75 |

- **Negative levels** omit Huffman coding, and keep only a third of the gain on the fleet's rows. **Level 3** is slower and larger.
- **One codec for everything fails.** On padded and random values zstd takes over three times LZ4's time for at most 5%. With probing,
  padded rows get LZ4, and random ones no codec, at 29 to 44 ns a row with the probes.
- **A hash table of 2^8 entries** was the fastest and smallest on fleet and binary rows, and overfitted: JSON rows of 90 fields
  grew from 52 to 261 bytes per 450, far more than LZ4's 109. 2^10 with matches of 7 bytes cost prose and source code 7 to 19%.
  The tuned parameters cost those 3 to 8%, and XML, log files and the wide JSON at most 1%.
- **Log commits** are compressed from 2 KiB instead of 8 KiB. A call takes about 10 µs there, and a log commits about 1,000 times a second.

## Block size, and the cost to reads

1.2 million fleet rows, 6 MiB of block cache per server, 256 uniform gets or 16 scans of 2,000 rows in flight. Each is **one run** of 4 s
or 2 s after an equal warm-up, with the JIT compilers still busy, so only large differences count.

| blocks | bytes a row, from above | cold gets/s; server µs | scanned rows/s; server µs |
| --- | --- | --- | --- |
| LZ4, 8 KiB | 177 | 90,000; 85 | 2.68 million; 2.7 |
| zstd, 4 KiB | 118 | 83,000; 91 | 2.26 million; 2.1 |
| **zstd, 8 KiB** | 101 | 92,000; 83 | 2.46 million; 2.0 |
| zstd, 16 KiB | 92 | 71,000; 109 | 2.84 million; 2.0 |

An 8 KiB block decodes in 5.7 µs instead of 1.1, which is small beside fetching it. 16 KiB saves 9% of the bytes and costs cold gets a fifth;
`storage.block-size` selects it. By the table of codecs, a replay decodes a million rows in 0.24 s instead of 0.07 s. A whole recovery was not timed.

## Where the stored bytes are

Every finished store file on the disks after 35 s at 200,000 rows/s, one replica, 12.2 million rows.

| part | bytes a row |
| --- | --- |
| Row blocks: keys, values, timestamps and lengths | 100.44 |
| Bloom filters of keys and series | 1.35 |
| Page headers; page padding | 0.82; 0.08 |
| Block headers | 0.70 |
| Block indexes | 0.53 |
| Summaries with series indexes | 0.48 |
| Deduplication records | 0.45 |
| **Total** | **104.85** |

Everything but the rows is 4%, so its formats are unchanged. The digits that change with each reading have about 50 bytes of entropy.

## The binding

Each thread reuses one pair of zstd contexts, which read and write heap arrays without a copy. A large value is cut into frames of 256 KiB,
so no call holds an array for much over half a millisecond.

On Java 22 and later, `zstd-jni` 1.6 uses critical foreign function calls, during which the JVM cannot reach a safepoint. They were expected
to be cheaper than JNI. Once warm they were equal, but loading took 940 to 1,050 ms of CPU time against 160 to 190 ms, so the distribution
omits that binding. Unit tests still use it. Servers load the libraries before they serve, not on an event loop.

## The benchmark's region size

The fleet benchmark assumed 155 stored bytes a row, which at 99 would have cut its splits by size to 0.8 a second. It now measures the
preloaded table. The real size had been 173, so its target of 1.25 splits a second had in effect been 1.4. With the measured size, 1.25 gave
only 20 or 21 splits by size in 20 s in the runs above, so the target is now 1.4. Very short runs can still fall below one a second, because splits
that are requested during the warm-up replace splits by size: one run of 17 s with 100,000 vehicles had 13.

The higher target at first broke the default job. Its limit fell just under a quarter of the largest preloaded region, where the plan used a much
larger limit instead, and a run had 18 splits by size in 40 s. That threshold is now a fifth, and `FleetPlanTest` covers the default rate.

## LZ4 for short-lived bytes, and larger merged blocks

160,000 rows/s with 100,000 vehicles and 16 MiB regions, for 30 s after 50 s, with the servers on 5 cores. Cells are one run on each of two virtual machines. CPU time is in % of a core.

| variant | flushes and compactions | log compression | file servers | server µs a row | disk MB/s |
| --- | --- | --- | --- | --- | --- |
| Merged series in blocks of 8 KiB | 101; 103 | 31; 25 | 81; 85 | 28.1; 28.9 | 181; 202 |
| **16 KiB** | 102; 75 | 34; 25 | 79; 84 | 28.2; 25.9 | 175; 172 |
| 32 KiB | 109; 78 | 29; 25 | 83; 87 | 29.0; 26.8 | 196; 174 |
| 16 KiB, and LZ4 for flushes | 76; 47 | 33; 23 | 95; 88 | 27.9; 24.7 | 212; 209 |
| 16 KiB, and LZ4 for the log | 110; 76 | 22; 18 | 84; 89 | 28.2; 26.3 | 232; 224 |

LZ4 for flushes saves 0.3 to 1.2 µs a row for a fifth more bytes, and for the log it saves nothing in total. **Neither was kept.**
The runs with 202 and 196 MB/s began with a backlog of compactions, so these runs do not separate the block sizes. 16 KiB follows from the table of codecs above: 9% fewer bytes in the files that are kept for 100 days.
