# Flushes that keep up, and a replay under a second

All runs here were on a shared machine with a load average of 20 to 65 on 32 cores, and each is a single run.

## A flush fell behind a saturated event loop

`bench fleet --rate 250000` on 8 server cores alternated between seconds at over 320,000 rows/s and seconds at none, and
averaged 145,000. The pauses were backpressure: the memtables were full. Yet the background threads were under 20% busy.

A flush alternates between a step on a background thread and a turn on the event loop, which sends its output. It has
some 200 steps. On a saturated loop, the wait for each turn is longer than the step. That explanation follows from
the idle threads; the waits were not timed.

| option | verdict |
| --- | --- |
| Steps of 8 MiB instead of 2 | Not built. Each turn would then send about 9 MB, which delays requests at every rate |
| **One job per 48 MiB of rows, running side by side** | Built. A light flush stays one or two jobs |

Each job reads all receipts of the memtable to find its own, which took 17% of a flush because the receipts lay between
the rows. They now have an arena of their own.

The same run showed the collector using almost as much CPU as the event loop: 808 cycles in 140 s, with about 950 MiB
live in a heap of 1,232. The default heap is sized for 80,000 rows/s.

With both changes, and with `region.memtable-memory=1536MiB` and `storage.block-cache-size=1GiB`, the cluster held
249,902 rows/s for 30 s at 25 µs of server CPU a row, with a write p99 of 516 ms. The three were not measured apart.

## Replay

After a SIGKILL at 80,000 rows/s, the master reassigned the regions within 90 ms, and the rest was the replay: one
thread per new owner, which decoded the log and inserted each row into its region's tree, at about 3.5 µs a row.

| version | stall in five trials, ms | load average |
| --- | --- | --- |
| before | 3,285; 1,159; 1,218; 1,816; 1,177 | 57 |
| rows are collected per region, and inserted in batches and in parallel | 2,705; 1,679; 1,332; 920; 962 | 58 |
| and a server that is not written heavily flushes at half the size | 649; 640; 820; 621; 823 | 28 |

The first change shortened the replay of 100 MB from 800 to 890 ms to 620 to 1,150 ms, which is no clear gain at that
load. The last row also had a quieter machine. The first trial is the slowest, because the code is not compiled yet.

Smaller flushes mean more compaction. A server that fills half a memtable within 4 s therefore keeps the large ones,
and recovers more slowly at that rate.

## Splits by load

All regions of a server share one event loop, so a split by load helps only by letting half of the load move away.
A region therefore qualifies only if it causes 60% of its server's operations. The key is the median of the requests
in one interval, and must also divide those of the next. Without that second interval, ascending keys would cause a
useless split every few seconds. This has simulation tests, and no benchmark.
