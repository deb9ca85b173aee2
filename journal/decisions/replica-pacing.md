# Overload must not cost a replica

## Problem

After a saturating preload, one of three file servers held 3 GB and the others 10.5 GB. That run's logs were not kept.

`bench workload bulk --duration 15s` gave the same picture on two region servers and three file servers, with the data in memory,
when one file server shared one CPU with four spinning processes: 305 MiB against 1,098 MiB, and 59 under-replicated files.

## Causes

1. A writer's window followed its second fastest replica, so nothing slowed it to the third. A sealed file's unsent tail stayed in
   the connection's queue, and the next file added to it. At 64 MiB the transport refused appends, and each writer dropped that replica.
2. Found by reading, and confirmed in the simulation: with all disks saturated, 15 writers with a window of 4 MiB each exceed the
   48 MiB that a file server queues for store files. It refuses an append, and the file loses a replica or fails.

Both first guesses were wrong. No replica was dropped for its lag of 32 MiB, which a file of 16 MB never reaches.
The write penalty only orders the candidates, so with three servers it excludes none.

## Options

| option | verdict |
| --- | --- |
| A smaller lag for each file | Misses the backlog of sealed files |
| Wait for all three replicas | A paused server would stall flushes for the 20 s of a call's timeout |
| Compare a server's rate with its peers' | Paced writers leave the peers idle, so any slower server looks very slow |
| Pace logs too | Puts the slowest disk into the write latency. A segment is deleted within seconds |
| **Bound each server's backlog at 8 MiB, above a minimum rate** | Built, as `StoreFilePacer`. A window also shrinks to one chunk while two of its servers are at that bound |

## Results

The same run with three spinning processes, twice each. Other work shared the machine, so the rates are rough.

| minimum rate; wait, then suspension | dropped replicas of store files | under-replicated at the end | rows/s | write p99 |
| --- | --- | --- | --- | --- |
| No pacing | 53; 68 | 38; 55 | 256,000; 253,000 | 0.6 s; 0.4 s |
| 16 MiB/s; 0.5 s, 1 s | 17; 32 | 17; 26 | 213,000; 208,000 | 2.0 s; 0.8 s |
| **4 MiB/s; 1 s, 2 s** | 0; 12 | 2; 18 | 131,000; 187,000 | 7.2 s; 3.7 s |

The price is that of any overload of flushes: full memtables refuse writes until a flush ends. The third replica was judged to be worth it.
`file-service.min-replica-rate` moves that choice. This server also fell behind the logs, which still dropped it 6 to 8 times a run.

With no slow server, three alternating runs gave 250,000, 287,000 and 234,000 rows/s without pacing, and 244,000, 271,000 and 254,000 with it.
With twelve spinning processes and `bench fleet --rate 40000`, the rate held, and the longest write took 0.8 s without pacing and 0.5 s with it.

In `StoreFilePacingTest`, five of eight tests fail without the change, and one without the smaller window alone.

## When all disks are slow

A change of placement drew other random numbers, and the test with three saturated disks lost two replicas. The old code failed it in 1 of 12 seeds too.
All pacers were suspended, two servers had capacity after a large commit, and the full windows that followed overflowed the third.

| option | failing seeds |
| --- | --- |
| Suspend a pacer only once the server has fallen behind by a whole interval's bytes | 3 of 150 |
| **A suspended server does not count toward the quorum that allows a full window** | 0 of 150 |
