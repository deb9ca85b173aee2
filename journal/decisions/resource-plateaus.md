# What grew in the soak

## Problem

The [first soak of an hour](../measurements/soaks.md#an-hour-before-the-bounds) showed no plateau for three resources. Its scripts were not part of the repository.
The causes below were found by reading. Each had a bound, but one that a cluster needs hours or days to reach.

| resource | cause | old bound | now |
| --- | --- | --- | --- |
| A file server's disk | A recycled log segment never shrinks, so every file, in use or not, drifted to the largest size that a segment ever had | 128 MiB for each segment, and 4 GiB in the pool | A file that was less than half used is deleted. The pool has at most `file-server.recycled-space` |
| A region server's catalog records | The master deletes a store file, and the server never learned of it | 100,000 records | Every 30 s, records that no region has named twice in a row are removed |
| The master's heap | The same cache kept every log segment that a listing had seen | 100,000 records beyond the catalog | A listing removes what it lacks |
| The same | Flushes and compactions of the metadata fill the block cache | 384 MiB outside a local cluster | 32 MiB |

The master's other variable parts are the metadata's memtable of 16 MiB, the last 2,000 splits, and about 4,500 updates of the map.

A smaller record cache was rejected: a server with 700 regions can use 20,000 files, and each miss is a quorum write. Expiry by age
was rejected too, since a cold file would then need the coordinators.

## The command

`fault-test soak` repeats the fault test, because its faults and its checker exist. Three things would otherwise hide or fake a trend:

- A restart frees every leak, so one process of each role is never stopped.
- Regions never merge, so each cycle drops its table.
- A cycle makes descriptors and znodes rise and fall threefold, so the verdict compares medians and allows for their spread.

## A region server's heap

In the soak of an hour, a region server's live heap rose from 31 to 37 MiB in the last ten minutes.

Twelve class histograms of a 9-minute soak (`--cycle 40s --rate 300 --seed 7`, 2,206 splits) showed no class that grew with splits,
moves or connections. Byte arrays rose and fell by 7 MiB, about the size of the soak's block cache.

Heap dumps showed two block caches. Each incarnation has its own, and a timer of `DeduplicationRecordSplitter` kept a fenced one reachable for
up to a minute. Fencing freed only its native memory, although the heap is sized for one cache. It now evicts every block, and frees all slabs but one.

| `--cycle 60s --rate 1000 --seed 8`, one run each | fencings | most slabs in 9 dumps | their size |
| --- | --- | --- | --- |
| before, 5 minutes | 8 | 16 | 10.7 MiB |
| after, 4 minutes | 7 | 9 | 6.0 MiB |

One cache has 8 slabs. The size fits the rise in the soak of an hour, which was not repeated, so this cause is likely but unconfirmed.
Periodic timers can still keep a fenced incarnation's memtables reachable for 3 s.

Reading found two leaks of one small map entry for each dropped table, in `RegionIndex` and in the engine's size ratios. Both are fixed.
