# Overwriting deleted store files

## Problem

Above 500 MB/s of disk writes, log commits had slow periods. An [earlier attempt](background-pacing.md#what-failed-or-was-not-built) at recycling
ran on a saturated cluster, together with another change, and showed nothing.

## The disk alone

A script imitated the load on the same ext4 disk, which is mounted with `discard`. Nine writers committed 90 KB every 4 ms with direct I/O and `fdatasync`.
Eight wrote files of 16 MiB in 512 KiB pieces. Each row is 4 s; two values are two runs.

| the large files | their MB/s | commit p50, ms | commit p99, ms |
| --- | --- | --- | --- |
| None | 0 | 0.8, 0.5 | 2.0, 1.0 |
| New; old ones deleted in steps of 2 MiB | 470 | 1.3, 1.7 | 15, 17 |
| The same, deleted at once | 470 | 1.5 | 15 |
| The same, with one sync per file | 470 | 1.4 | 15 |
| New; nothing deleted | 470 | 0.9 | 3.3 |
| **Overwritten** | 470 | 1.0, 1.1 | 3.3, 4.2 |
| Overwritten, with one sync per file | 705 | 1.4 | 4.4 |

**Wrong guesses:** that syncing each piece, or allocating blocks, delayed the commits. Only freeing blocks does.

## Design

A file server keeps deleted store files of 1 to 128 MiB for 20 s. A writer states its expected length, and gets the largest file that is at most an eighth longer. So
a file usually grows, and rarely has a remainder to free when it is finished. Old pages carry another file id, which makes them invalid, as in a recycled log segment.

## Gain and cost

At 260,000 rows/s the disk wrote about 500 MB/s and discarded 35 MB/s, in 40 requests a second. The change's effect on the cluster's latency was not measured alone.
The disks held 3 GB more at the end of a run at 200,000 rows/s, 23 GB against 20.

Files above 128 MiB, which regions of the default size produce, are still freed in steps.
