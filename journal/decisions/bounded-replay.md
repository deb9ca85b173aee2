# A replay that fits the memtable memory

All runs were on a shared machine with a load average of 35 to 130 on 32 cores, with the servers on 8 of them.

## Problem

Two of three region servers were killed during a backfill, each with about 460 MiB of memtables. The third ended with
`OutOfMemoryError` 5 s later. Its replay had no bound on the recovered memtables, on the batches that awaited insertion, or on
the number of logs that it read at once. Each region also had a memtable of its own, which takes 8 KiB with its first row.

## Options

| option | verdict |
| --- | --- |
| Wait for free memory before each log | Not built. One log can exceed the whole budget, and its compressed size says little about its rows. Replays that wait halfway can deadlock |
| Replay a few regions at a time | Not built. One region can hold the whole log |
| Flush, and advance the dead server's redo point | Not built. It would keep its progress across a crash, but needs a new record transition and a weaker rule in the master |
| **Spill to files, and commit them all at the end** | Built. The commit is an ordinary flush, so neither the format nor the master changes |

A replay that has spilled also spills its last rows, because the commit drops the earlier logs. That costs one more flush before
the regions serve.

- **Where to pause.** A compressed chunk of 1 MiB can hold 250 MiB of rows, so the decoder asks before each group commit.
- **No replay waits for memory.** If the server's own memtables are full, the replays share a further eighth of the budget. Spilling
  at once would write a file per group commit.
- **The unit is a sequence of logs.** Regions with the same sequence share up to 32 memtables per table. A log that begins two
  sequences is read twice. That happened in one of three runs, when regions went to the second victim before it was declared dead.
- **The flush scheduler ignores memory that replays hold.** It would otherwise flush a nearly empty memtable every 50 ms.

## Results

| two of three servers killed during a backfill | before | after, three runs |
| --- | --- | --- |
| Log replayed by the survivor | it exits | 803; 761; 1,002 MB |
| Longest operation on another table | 6,970 fail after 30 s | 4.6; 2.6; 3.0 s, and none fails |

An ordinary recovery does not spill. These are the stalls after one kill with a log of 67 MB, in alternating runs:

| load average | before, ms | after, ms |
| --- | --- | --- |
| 80 to 110 | 591; 705; 589 | 466; 1,181; 644 |
| 36 to 42 | 450; 488; 480 | 441; 405; 415 |

With 48 KiB of memtable memory, 100 simulated runs under random faults spilled 426 times and kept every invariant.

## A test that could not fail

The first test of a failed replay restarted the file servers after a spill. It passed with the deletion of the spilled files removed.
Its log fitted into the read-ahead, which probably kept the replay from failing. It now has small segments and loses the reads, and fails
without that deletion.
