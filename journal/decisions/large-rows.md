# Large rows

## Problem

Each write had a size limit, but a row had none, and reads, flushes and compactions hold a whole row in memory.
Under the load below, a region server ran out of heap within 45 s, and its successor would have met the same row.

A limit alone is not enough. A scan or compaction has a cursor in each of up to 200 files, and each cursor held the
block at its position, whatever its size. A request for 1,000 keys loaded all their blocks at once. The results
of appends, which receipts keep, can be as large as rows.

## Options

| option | why not |
| --- | --- |
| Stream a row in fragments | Version counts and deletes cross fragments, and a read restarts on every cache miss. Every merge would become resumable |
| Read the row before each write | It costs every write a lookup |
| Limit the stored bytes, and compact when they pass it | A value that is overwritten often would wait for a compaction of its region |
| **Limit the cells, and rewrite the row when its deltas pass the limit** | Chosen |

Each file and memtable knows the size of its largest row, so an ordinary write costs a sum and a comparison. Its
effect on throughput has not been measured. [docs/internals/storage.md](../../docs/internals/storage.md#large-rows) has the rules.

## Measurements

One region server with the default heap of 1,232 MiB, on 8 cores, for 45 s. One client grows five rows by 4 MiB values,
overwrites 16 MiB values, reads whole rows in five threads and compacts, beside a stream of small rows in another table.

| version | runs | out of memory | largest heap after a full collection |
| --- | --- | --- | --- |
| Before | 1 | 1 | not recorded |
| Limit of 64 MiB | 2 | 0 | 960 MiB in one of them |
| Limit of 64 MiB, with paced reads, on a machine with as much CPU steal as work | 2 | 2 | 1,039 MiB in one of them |
| Limit of 32 MiB | 1 | 0 | 483 MiB |
| Limit of 32 MiB, with paced reads, on the machine with steal | 3 | 0 | 445 MiB |

The first choice of 64 MiB was therefore wrong, and the default is 32 MiB.

## Open

In every run, also before the change, the master declared the server dead at least once, after a second of silence. It
rejoined and served again within about 3 s. A profile showed the event loop allocating, zeroing and copying whole rows, so
reads of large rows are now paced. The runs with pacing had no quiet machine, so its gain is unproven.

A gateway bounds its pages by count and not by size, so many concurrent reads of full rows may exhaust its heap. That has not been tested.
