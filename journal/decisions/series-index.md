# A dashboard read opened every file

A dashboard read of `bench fleet` took 41 to 79 µs of the event loop. The goal was 15 µs. **It now takes about half as
long as before, and misses the goal.**

## Cause

Over half of a read was in `FileCursor`, although half of the reads want only a row that is usually in the memtable. A
series scan ordered its files by the lowest and highest key suffix of the whole file. That works only while all series
share a clock. In the benchmark each vehicle has its own, and in a real fleet one wrong clock is enough: every file of
that region then seems to hold every vehicle's newest row.

## Options

| option | result |
| --- | --- |
| **A hash table in each file's summary with each series' bounds and row count** | Chosen. It needs no invalidation, and also helps a vehicle's first read |
| A cache of each hot series' newest rows, updated by writes | Not built. From the profile, about 80% of the short reads would hit, but they are the cheap ones, and 20 writes would pay a lookup for each read. The estimate was 29 µs, no better than the result below |
| The same cache, valid for one set of files | Not built. A flush every few seconds would leave an estimated hit rate of 55% |
| Reading files on other threads | Not built. It takes the work off the loop, but adds hand-offs and locks where the 8 cores are a limit too |

The table is part of the summary, so it needs no load of its own, and an older reader ignores it.

**Failed at first:** slots of 8 bytes, which divided the file's suffix range into 2 million steps. A test with decimal
timestamps and one clock far ahead found all of a vehicle's rows in one step: a digit uses 3.3 of its 8 bits. A slot now
has 16 bytes, and keeps 52 bits after the bytes that all suffixes share. The code became shorter too.

## Measurements

One region server had a third of the fleet, on an 8-core VM that also ran the generator and three file servers:
`bench fleet --rate 90000 --vehicles 133333 --regions 16 --max-region-size 48MiB --splits-per-hour 1200`, with a 1 GiB
cache. The cost is the profiler's samples under `ReadHandler` and `BlockLoader` during 25 s, without socket writes. Each
row is **one run**, and includes the rows above it. Differences below 3 µs are noise.

| change | loop µs a read | disk reads a second, compactions included |
| --- | --- | --- |
| None | 58.4 | 1,964 |
| Series index | 34.6 | 845 |
| Plain rows are copied in runs ([read-path](read-path.md#plain-rows-are-copied-in-runs)) | 35.5 | 823 |
| The files' index lookups overlap; a memtable scan finds its end in the leaf, and prefetches exactly its rows | 33.9 | 860 |
| Small compactions cache their output; the heap was also pre-touched in this run | 29.1 | 509 |

The first and the last version then ran side by side on one VM, each at 60,000 rows/s with 100,000 vehicles and a
700 MiB cache. That overloaded the VM at times, so only the ratio is useful: 76.7, 69.9 and 67.5 µs before, and 35.0, 38.6
and 36.0 µs after.

**Wrong guesses**, both dropped:

- Blocks of 4 KiB would halve decompression: 35.3 µs against 33.9.
- The reads of one turn would share the instruction cache if they ran together after its writes: 35.8 and 38.0 µs
  against 36.1 and 38.1, side by side.

## What remains

The profile is flat. Of 36 µs, decompression takes 4.7, the memtable 4.5, searches in blocks 2.7, cache lookups 2.5 and
the series indexes 3. Most other leaves cost one CPU cache miss each, at about 0.3 µs on this VM. Reads are now a sixth
of the loop's time.

## Can the tests fail?

Six defects were planted in these paths, one at a time, and `EngineModelTest` caught each with 30 seeds: a series' end
bound one step too low, a reverse run that includes another source's key, a block's newest timestamp taken for its
oldest, a run that ignores retired retention rules, a delete of the oldest source taken for the newest's, and a row
delete that hides the cells written with it.
