# One journal per file server

## Problem

Each log segment was a disk file, so each append paid for a padded page, a sync and two thread hand-offs on each of three servers. With 100 region servers on one disk,
20,000 rows/s made 57,000 disk writes a second, and write p50 was 31 ms, against 6.6 ms on tmpfs. At 200,000 rows/s, the file servers' event loops and disk threads
took 5.8 µs a row. About 60% of their profile was the write and sync calls, sleeping and waking.

## Design

Appends of all logs form one group commit in one sequence of recycled files. An index in memory maps a segment's offsets to the journal.
The files keep the [page format](replica-format.md), with a random file id, so its rules for torn writes and recycled pages carry over.

| question | choice | rejected, and not built |
| --- | --- | --- |
| Where do segments live? | In the journal, as in raft-engine | A second copy in per-segment files, as in BookKeeper: it doubles a busy log's bytes |
| Where do bytes go that pin a file? | To an ordinary replica file, which holds the segment's prefix. A segment of format version 1 is just such a file | Back into the journal: they would be copied on every cycle, and a small journal device would have no overflow |
| In which order are files freed? | Oldest first, each with a directory sync, so that commit numbers have no gap unless something is lost | Emptiest first: it needs a stored list of files |
| Whose bytes did a corrupt page hold? | Each commit repeats the previous commit's manifest, at 24 bytes an append. If both copies are lost, the disk counts as old | Counting it as old for any corrupt page: one bad page on each of two servers would block every seal |
| What does creating a segment write? | Nothing. A fence already reports an unknown file as empty | A record and its sync |
| What follows a failed or torn commit? | A new file, with the same commit number | Overwriting: a second tear could combine valid pages of both commits |
| How is a separate device checked? | It has its own identity file and probe. The identity exists even in the data directory, so removing the setting is detected as an empty disk | |

One disk task commits until the queue is empty, so under load no commit waits for a hand-off. Committing on the event loop would save the remaining two,
but a hanging disk would then stop barriers and fences.

Relocation is lazy: the journal may hold twice its live bytes plus 512 MiB. An eager rule, such as relocating a file that is an eighth live, would copy the last of ten busy logs just before its deletion.

## The journal's own gain

Commit `3e8d920` against `7a3c35d`, three alternating runs each on an idle machine with 32 cores, of `bench local --region-servers 100 -- --rate 20000 --vehicles 20000
--regions 6700 --no-splits --warmup 8s --duration 12s`. Cells are the median and the range.

| | before | with the journal |
| --- | --- | --- |
| Write p50, ms (target: 10) | 29.3 (26.5–31.5) | **13.6** (13.3–18.1) |
| Write p99, ms (target: 20) | 139 (53–211) | 154 (76–212) |
| Write p99 of the last second, ms | 36 (35–44) | 26 (24–26) |
| Read p50, ms | 2.2 (1.7–2.3) | 3.1 (2.9–4.4) |
| Disk writes a second | 58,700 (57,700–62,600) | **6,600** (6,300–6,800) |
| Disk bytes a row | 11,900 (11,700–12,800) | **4,200** (3,900–5,200) |
| Server CPU a row, µs | 891 (824–915) | 937 (915–944) |

**Both latency targets are missed, and reads are slower.** The servers use 19 cores, so the likely cause is that a commit now wakes many region servers at once. That was not verified.
Every run of either commit had seconds with a p99 of about 200 ms, which were [full collections](lean-servers.md#the-pauses).

At 200,000 rows/s on 8 cores there are few logs, and the gain is small. In one run each on a busy machine, the file servers wrote 900 and 890 bytes a row, and their loops
and disk threads took 3.9 and 3.3 µs a row. Other changes, such as zstd, had already brought that down from 5.8. In another run, no journal append took 15 ms after the warm-up, while
one second's write p99 was 46 ms. So the journal did not set that tail.

At 80,000 rows/s, likewise one run each, they wrote 1,200 and 980 bytes a row, and switched tasks 34,700 and 25,600 times a second. Write p50 was 2.4 ms in both.
Write p99 was 12 and **49** ms, but 46 and 17 ms in the runs at 200,000, so these runs show neither a gain nor a loss in the tail.

## Replays and starts

Interleaving does nothing for a replay: a 500-byte append still costs a 4 KiB read. So short appends stay in memory, and are packed into the prefix every 254 KiB.
`JournalBenchmark` wrote logs in lockstep to three servers in one JVM, with no file to recycle, on a busy machine. Each cell is one run of 0.1.0, then one with the journal.
Bytes are the device's, as multiples of the payload.

| logs × append | writing, s | bytes written | replay, bytes read | the same after a restart | three starts, ms |
| --- | --- | --- | --- | --- | --- |
| 75 × 500 B | 20.4; 3.9 | 16.8; 2.9 | 8.7; 0.8 | 8.7; 3.7 | 118; 263 |
| 3 × 4 KB | 8.8; 5.3 | 2.1; **2.7** | 2.0; **4.1** | 2.2; **4.1** | 114; 194 |
| 12 × 4 KB | 12.4; 6.1 | 2.1; 2.1 | 2.2; 2.1 | 2.2; 2.2 | 113; 160 |
| 9 × 30 KB | 5.0; 3.0 | 2.1; 1.6 | 2.1; 1.1 | 2.3; 1.1 | 114; 183 |

The 3.7 is the unpacked last fifth of a 1 MB log. The 4.1 is deliberate: a read passes over gaps of up to four pages instead of making a new request. That replay of 24 MB took 89 ms, against 160 ms.

## What failed

Three variants took turns with the plain code every 2 s, five times each, in one run at 200,000 rows/s. None is distinguishable from the noise, so none was kept.

| variant | disk threads, ms of CPU a second: median (range) |
| --- | --- |
| Plain | 362 (330–502) |
| The most recently idle disk thread takes the next task, so that its stack and buffer are in the cache | 388 (289–515) |
| That, and full chunks of store files are not synced at all, which bounds the gain of syncing less often | 381 (367–497) |
| That, and at least 1 ms between commits | 404 (280–513) |

Store files' writes and syncs are only 5% of the two thread kinds' profile. What remains is per commit: the write, the flush, and waking two threads.
Submitting both from the event loop through io_uring would remove one thread and its wake-ups. That was not built.

## Bugs that tests found

- **Wrong guess:** that the summary page suffices to record a hole at the end of a prefix. `JournalModelTest` corrupted that page too, and the segment looked empty. A hole now ends with a valid, empty page.
- If the oldest file had lost all its manifests, the numbers had no gap. A manifest now names the file of its predecessor.
- The mutant for that rule survived, because another bug gave the same verdict: a file that was scanned although it had a footer showed its last commit twice, which counted as a gap.

## Bad sectors

One unreadable page in a scanned journal file or an identity file stopped every start, and one in a relocated entry stopped the freeing of files. It now reads as zeros, and so counts as corrupt.
Treating every read error that way was rejected: a transient failure of the whole disk would discard intact commits permanently. So a page counts as corrupt only if it
is unreadable both before and after a synced write to the same disk. `BadSectorTest` covers this on a simulated disk. No real device with bad sectors was tested.
That rule [was not enough](../bugs/transient-read-errors-destroy-replicas.md).

## A fault test that missed its split limit

One run of `fault-test --seed 2 --duration 3m --faults failed-disk,lost-writes,wiped-disk,corrupted-disk` on a saturated machine had no wrong answer, but **missed the limit of 2 s on split p99**, with 3.5 s
over 542 splits. That plan keeps three of four file servers down for 18 s. `3e8d920` passed it later, with 0.15 s over 954 splits. Run side by side for 90 s, that commit and `7a3c35d`
had a p99 of 4.7 and 4.3 s, which points to the load and not to the journal.

Eight splits stalled for over 2 s, and the p99 of 542 is the sixth longest. Each overlapped a power loss of three or four of the four file servers, and a commit needs two.
The table joins the history with the servers' logs. Times are in seconds.

| power loss at | servers | kept down by the test | from then until two servers had started | from then until the operation ended | stall |
| --- | --- | --- | --- | --- | --- |
| 13.2 | 3 | 2.2 | 0.9 | 0.4 | **3.5** |
| 23.4 | 3 | 18.4 | 0.9 | 0.6 | 19.9 |
| 52.0 | 4 | 1.4 | 1.2 | 0.6 | 3.2 |
| 58.1 | 4 | 0.9 | 1.0 | 0.3 | 2.1 |
| 69.9 | 4 | 2.0 | 1.2 | 0.4 | 3.6 |
| 77.2 | 3 | 2.0 | 1.9 | 0.2 | 4.1 |
| 92.0 | 4 | 0.9 | 2.5 | 0.4 | 3.8 |
| 139.9 | 4 | 1.7 | 3.3 | 0.8 | 5.8 |

Recovery after the start took 0.2 to 0.8 s. Had it taken no time, the p99 would still be 3.1 s. No operation that overlapped only a failed, wiped or corrupt disk took over 1 s, batches aside.
So this is the [stated limit](../../docs/reference/guarantees.md) of that guarantee: 1.5% of the splits met an outage. A busy machine both slows the starts and completes fewer splits, so that fewer stalls make up 1%.
Neither the product nor the test was changed, and this plan can miss the limit again.
