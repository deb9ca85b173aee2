# The file servers' cost at the peak

## Problem

At 280,000 rows/s, the file servers take about 3 µs a row without their compilers, over half of it in the kernel. The budget was 1.5.

| part | µs a row |
| --- | --- |
| Sockets, and the dispatch of calls | 0.9 |
| Store files: writes, creation, reads and catalog versions | 0.8 |
| Sleeping and waking, and completions on the event loop | 0.7 |
| The journal's writes and syncs | 0.5 |

Copies are under 0.3 µs in all. A server's event loop wakes 800 times a second, for unrelated events.

## What failed

One run on 8 cores changed the mode every 2 s. Cells are the median and the range of six periods. The host was busy, and flushes fall unevenly.

| mode | µs a row | task switches per 1,000 rows |
| --- | --- | --- |
| Unchanged | 3.04 (2.03–3.69) | 35 |
| The most recently idle disk thread takes the next task | 2.90 (1.89–3.76) | 37 |
| Commits at least 4 ms apart | 2.87 (2.53–3.70) | 35 |
| That, and sockets read every 2 ms | 2.88 (1.84–3.38) | 28 |
| All three | 2.94 (2.80–3.49) | 32 |

None is distinguishable from the noise, and the last three delay every commit, so none was kept. **The budget is missed.** What would reach it is fewer events: longer commit intervals in the logs, and fewer, larger store files.

## Disk bytes

These are the file servers' `write_bytes`, with three region servers. The gain at the peak came with the template codec, and not from a change of the file servers.

| rows/s | period | bytes a row | target |
| --- | --- | --- | --- |
| 280,000 | 62 s of the run above | 777 | 900 |
| 10,000, with splits | 20 s of a new cluster | 2,008 | 1,000 |
| 10,000, without splits, on three busy cores | Each of nine minutes | 859 to 1,500; mean 1,096 | 1,000 |

At the lower rate, a commit has about 2.5 KB. It takes a whole page of 4 KiB, and as many zeros before that until journal files are recycled. On ext4 without a journal, its sync also writes the inode.
Busy cores lengthen the commits, so the last row probably understates the cost. Fewer bytes need commits about 10 ms apart, or a page format with smaller pages. Neither was built.
