# One memtable per server and table, flushed into one packed file

## Problem

The first version had a memtable per region, and each flushed into a file of its own. The fleet
benchmark ends with 100 to 200 regions a server, and two costs grew with that count.

- A write went through about ten objects and nodes of its region (record, store, source list, memtable,
  arena, two tree roots and their leaves). A region got one row in two hundred, so all of them were
  cold. On this hardware a cache miss costs 350 to 500 ns. In the baseline's profile, the memtable took
  23% of the event loop, or about 5 µs a row.
- The log bound flushed every region every few seconds, in files of 0.3 to 2 MB. Each file cost three
  ZooKeeper writes, three replicas with their fsyncs, and a metadata commit.

At the real size, where a region gets 2 rows a second, the second cost would be all that there is.

## Options

| option | verdict |
| --- | --- |
| Prefetch each region's chain for all rows of a request | Not built. It needs one stage per object, and leaves the small files |
| A larger log, so that flushes are rarer | Not built. It lengthens recovery in proportion |
| One shared memtable, flushed as one sorted file that all regions reference by bounds | Not built. Receipts are sorted by time, so every region's compaction would read all of them |
| **One shared memtable, flushed as one store file per region, packed into one physical file** | Built |

Regions already shared frozen memtables by key bounds after a split, so sharing the active one was a
small step. A split now does not even freeze a memtable.

The insert also prefetches: it descends the tree for up to 32 keys at once, one level at a time, and
touches the two lowest levels' nodes for all of them, so that their cache misses overlap.

## What it costs

- A move freezes the whole table's memtable, because the rows of a region that leaves must not be in the
  active memtable if it returns. The other regions keep that memtable, frozen, until their next flush.
- A physical file is deleted only when no region uses it. A quiet region would keep its neighbours' dead
  bytes, so packed files older than a minute are rewritten.

## Measured

`make bench RATE=160000 DURATION=20s SERVER_CPUS=0-7 CLIENT_CPUS=8-23` with 100,000 vehicles, on an idle
32-core machine, alternately, three runs each. The runs end with only 40 regions a server.

| | rows/s | server CPU per row, µs | write p99, ms |
| --- | --- | --- | --- |
| before (`8c39f19`) | 37,055; 160,095; 52,870 | 111; 37.5; 81 | failed; 144; failed |
| after (`99d1938`) | 159,815; 159,985; 159,828 | 37.8; 38.4; 39.1 | 170; 87; 107 |

The old version collapsed in two runs of three, and the new one in none. In the run in which the old
version held, the CPU per row was the same, so at 40 regions a server the change shows no gain in CPU.
The guess had been a gain of about 4 µs. In single profiles at 80,000 rows/s and 100 regions a server,
writes fell from 31% of the event loop's samples to 22%, on a machine whose noise is of that order.
