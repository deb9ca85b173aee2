# The cost of a row on a lightly loaded server

## Problem

At 133 rows/s a server, nearly every row is a log commit of its own, and cost 810 to 890 µs. The target is 40% of that.
The profile is flat, and a `HashMap.remove` takes 6 µs in it: every wake-up finds the processor's caches cold. So the cost follows the number of wake-ups and the bytes of code that each touches.

## Design

A lean server sends an append only to the file server on its host, which forwards it to the other two replicas. That server batches for all of the host's logs.

- Each replica still checks its own mount id, incarnation and fence, and the writer still counts two synced replicas. The response has all three acknowledged lengths.
- The writer keeps an append until all three have it. After a failure or 30 ms, it sends the kept appends directly. A replica acknowledges a repeated append once the first is synced.
- It forwards nothing while a direct append is outstanding, so no replica sees a gap, and a paused forwarder stalls one append only.
- A host's logs use two copysets, so a forwarder has at most four peers, and their connections carry several appends per system call.

Other servers keep direct appends (`file-service.append-forwarding=false`). A few busy logs batch their own rows, so a forwarder would only add a hop.

## Forwarding and batching

One run with 40 servers and 3 file servers on 11 cores changed the mode every 5 s. Each cell has its two periods, in µs a row without the compilers. The host was busy, and differences under 10% are noise.

| mode | region servers | file servers | a second's write p99, median, ms |
| --- | --- | --- | --- |
| Direct appends | 353; 431 | 175; 187 | 22 |
| Forwarded | 353; 363 | 195; 188 | 15 |
| And commits 1 ms apart | 346; 361 | 180; 191 | 12 |
| And sockets read every 0.5 ms | 354; 273 | 169; 175 | 23 |
| **Commits 2 ms apart, and sockets read every 1 ms** | 391; 348 | 171; 143 | 18 |
| That, with four appends of a log in flight | 379; 366 | 150; 149 | 17 |

**Wrong guess: that one call in place of three would save a third.** It saves about a tenth. The second and third call had found their code in the cache, and cost a fraction of the first.
A file server there forwarded for 13 logs, so it had little to batch. The saving in packets between hosts was not measured.

**A writer that sleeps while its append is in flight** reads the response and the next request in one wake-up. With 8 of 32 servers per variant, a sleep of 5 ms saved 3%, and one of 8 ms about 12%, for a write p50 of 17 ms. It was removed.

## Compilers

Ten variants shared one cluster of 100 servers on an otherwise idle machine, with direct appends. The figures are of one run, in µs a row.

| JVM | event loop after 80 s | compiler in the first 20 s; after 80 s | compiler's CPU seconds a server, with its start |
| --- | --- | --- | --- |
| First tier only, as before | 611 | 92; 12 | 4 |
| That with huge pages | 546 | 99; 11 | 4 |
| Optimizing compiler after 500 calls | 386 | 1,698; 189 | 22 |
| That without the cache's profiles | 371 | 2,196; 277 | 22 |
| That with huge pages | 325 | 2,030; 205 | 20 |
| Without the profiles, with minimal inlining | 432 | 864; 120 | 11 |
| Optimizing compiler after 5,000 calls | 449 | 485; 74 | 8 |
| No first tier | 368 | 1,968; 232 | 17 |

The optimizing compiler saves 240 µs a row, or 3% of a core, so it repays its own time after five to ten minutes. Servers run for weeks, so it is now on, after 6,000 calls and with `InlineSmallCode=500`.
**The price is a slower first minute, and a short benchmark shows no gain.** `-XX:TieredStopAtLevel=1` turns it off.

**Wrong guess: that the lowest priority makes the compiler harmless.** A safepoint waits for a compiler thread that is inside the JVM, even if that thread has no CPU.
On three busy cores, the longest waits of three servers with the nice value 19 were 1,218, 181 and 0 ms. With the value 6, they were 8, 4 and 3 ms.

Huge pages save another 11%, but stay off: they raised a young collection's median from 3.8 to 7.0 ms, and its p90 from 5 to 12. A batch reaches 40 servers, so those pauses set its p99.

## Work that is not per row

| cause | µs a row before; after | change |
| --- | --- | --- |
| The meter of external pauses woke 50 times a second, and read a file each time | 82; 6 | It wakes 9 times a second until it finds a pause, and reads the file after every tenth or a late wake-up |
| The estimate of the cluster's free space expired after 20 ms | 32; under 4 | It lasts 20 ms per free GiB, up to 500 ms |

About a fifth of an optimized event loop is still heartbeats, periodic checks and barriers.

All segments expired after exactly 4 minutes, so servers whose writes had begun together would all flush in the same second. A segment now expires after 3 to 4 minutes. This follows from the code; the burst was not measured.

## Not built

- **Barriers that travel through the forwarder.** By the profile they would save 2 to 3%, and add 2 ms to a read. A barrier already travels with an append that is about to leave, if appends are fast.
- **One client request per host.** A relay would still wake each server once for each of its rows, which is the cost. It would save only the client's time and packets between hosts.
- **Huge pages for the code cache and the young generation alone,** which need `madvise` on addresses that the JVM does not publish.
- **Unix sockets to the local file server.** Loopback TCP is about a sixth of an optimized event loop.

## Against 0.3.0

One pair of runs had 30 servers and 3 file servers on 10 cores, at 4,000 rows/s, with all roles counted. The new build had no ahead-of-time cache, and more stolen CPU time: 7 and 9 s against 1. The audit of 0.3.0 was cut off.
**The comparison with 100 servers was not run.**

| build | seconds of load | µs a row | a second's write p99, median, ms |
| --- | --- | --- | --- |
| 0.3.0 | 20 to 35 | 1,010 | 14 |
| New | 20 to 35 | 1,160 | 25 to 43, and 110 in the sixth ten seconds |
| New | 140 to 155 | 764 | 16 to 27 |

## With 600 servers

In one run on separate machines, with the nice value 19, a row took 675 µs in region and file servers, against 840 for 0.3.0 on another day. **The target is missed.**

In its cold start, 24 replays shared 8 cores, and event loops paused for up to 1.9 s. The master fenced such servers for stalled logs, whose responses were probably waiting in the sockets.
A log's stall now excludes the pauses of its own loop (`StallFilter`). That run was not repeated for this change.
