# Request scheduling

## Problem

A server ran every request inline as it read it, and answered heartbeats on the same thread. A second of client work
got it declared dead, and the client then sent that work to the next owner. Five legal inputs did this: 600 scans with a
pattern, 100 filtered gets of 500 KB, a put of 1.5 million unsorted cells, an update with 3,000 appends to 8 MiB, and a
filter of 900 large patterns. Each caused 5 to 10 deaths, or exhausted the heap.

A search found more:

- RE2/J 1.8 does not finish compiling `(?i)\x{1c80}`. One get stopped all three region servers.
- 5,000 alternatives of `\pL` compile for over 3 s, and 20,000 letters and a dot for 0.5 s.
- Alternating puts and deletes merged the whole row once per pair, which is quadratic.
- By reading: a multi-get did not count what it examined, a 64 MiB batch was one task, and a protobuf field of two bytes
  becomes an object.

## Options

| option | result |
| --- | --- |
| Answer heartbeats on another thread | Not built. A stuck loop would look alive, and other requests would still wait |
| Queue frames in the transport | Not built. It knows no tables, and does not see a request resume after a block load |
| Limit every row to 100,000 mutations, as Bigtable does | Not built. Wide rows that can be stored could no longer be imported |
| **Schedule steps in the region host, and move pure computations off the loop** | Chosen. `RequestScheduler.Request` is where a deadline or a client's share would go |
| **Announce indivisible long steps to the master** | Added when the scheduler alone failed. It delays the detection of a pause by up to 5 s, only after large rows |

A background filter works on a copy of the row. A read may return that result, since it took the copy after it arrived.
A condition may not, so it compares the row again. A background sort precedes the choice of the server's timestamp,
so it is limited to mutations whose order depends neither on that timestamp nor on the row.

## Wrong guesses

- **A table's queue can forget its time when it empties.** A multi-get of wide rows sends one slice at a time, so each came
  first. Another table's p99 was 21.9 s. With the finish time remembered it was 0.23 s.
- **Bounded steps are short enough.** With three runnable threads per core, an append to 15 MiB took up to 0.8 s of CPU and 1.5 s in all,
  and 40 of them caused 3 and 2 deaths in two runs. With the announcement there were none in two runs.
- **Linear is cheap enough.** 50,000 pairs of a put and a time-range delete took 1.5 s of CPU in a new process. Hence the limit of 10,000 columns.
- **Bounding the input of background filters bounds their memory.** Outputs of 124 MiB waited behind new requests, and all
  three servers ran out of heap. Outputs are now encoded when they are used, and a request that has what it waited for runs first.

## Measurements

The cluster had 4 cores of a shared machine, whose load average was 20 to 45 on 32 cores. These are single runs, and only the
last row includes the last fix above and the turn budget of 4 ms (it was 2 ms). Another table had 1,000 small operations a second. No server died during these inputs.

| input | it took | other table's p99 |
| --- | --- | --- |
| 600 scans with a pattern | 5.1 s | 33 ms (12.7 s before) |
| 100 filtered gets | 8.4 s | 30 ms |
| 1.5 million cells | 9.9 s | 119 ms |
| 3,000 appends | 0.15 s | 6 ms |
| 900 patterns | rejected in 0.12 s | 6 ms |
| 100 gets of 31 MiB rows | 19 s | 272 ms (256 ms before, also with no death) |
| 40 appends to 15 MiB | 11 s | 1.5 s |
| 16 gets with 124 MiB of filter output | 14 s | 0.75 s |

`bench local` at 80,000 rows/s on 8 cores of the same busy machine, in alternating runs, without a violation:

| version | servers' µs per row, before | after | write p99 in ms, before | after |
| --- | --- | --- | --- | --- |
| 2 ms turns, a clock read per row, 30 s | 39.8, 38.5, 39.5 | 41.3, 41.6, 41.4 | 37, 38, 43 | 30, 62, 40 |
| 4 ms turns, a clock read per 32 rows, 20 s, beside the simulation | 45.6, 44.7, 47.3 | 45.1, 50.3, 49.2 | 41, 68, 88 | 492, 104, 83 |
| The same without the simulation, in reverse order | 47.7, 45.9 | 49.2, 45.1 | 52, 131 | 95, 73 |

The first version cost about 5%. The second cost 3% on average, with pairs from -2% to +12%, so it needs a quiet machine.

## Open

- 300 concurrent appends to a 1 MiB cell exhausted a server's heap in one of four runs, before the last fix above. The cause is not
  established. Memtables count a large array at its length, and the collector rounds it up to whole heap regions.
- A step on a large row still delays other requests by up to seconds. An append copies its value about ten times.
- The background sort has a low thread priority, and took up to 21 s on a saturated machine, with the client's retries.
