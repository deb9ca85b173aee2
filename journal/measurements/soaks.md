# Finding leaks with a soak

**Problem.** A history checker does not see a leak. Three soaks of version 0.1 sampled the processes' resources under faults.
The first was too short, the second found three resources that grew, and the third verified [their bounds](../decisions/resource-plateaus.md).

## 19 minutes

These are runs E to H [on separate machines](separate-machines.md#method).
The largest value of any process of the role, sampled every 10 s. Each run ends at a similar size, so a leak would show as a rise.

| at the end of run | E | F | G | H |
| --- | --- | --- | --- | --- |
| Threads: coordinator, file server, region server | 73, 43, 27 | 72, 43, 27 | 73, 43, 27 | 72, 43, 27 |
| Descriptors: file server, region server | 2,275, 57 | 2,380, 55 | 2,397, 57 | 2,295, 54 |
| Direct memory in MB: file server, region server | 31, 24 | 36, 23 | 31, 20 | 40, 16 |
| Znodes | 1,970 | 2,106 | 2,190 | 2,120 |
| Disk use of all machines in GB | 8.0 | 8.5 | 8.7 | 7.5 |

With no table left, there were 342 znodes, 66 descriptors on a file server, and 2.8 GB, mostly recycled log segments.
The heap after a full collection was measured once, after 14 minutes: 285 to 719 MB on region servers, which
retained one `RegionHost` after up to six incarnations, and 17 MB on file servers. Nothing expired, and 19 minutes
cannot show a slow leak. At the end, all three coordinators held equal records.

## An hour, before the bounds

This soak was part of [the check before the speed work](independent-checks.md#the-check-before-the-speed-work).

- **The disk use of a file server that never restarts showed no plateau in an hour.** The suspect is its pool of 32 recycled log
  segments, each of which keeps its largest size, up to 128 MiB. The directory was not examined.
- **A region server keeps the catalog records of deleted files** until its cache has 100,000, which would take about 30 MB.
- **The master's live heap rose by 12 MiB in the hour**, mostly in byte arrays. The metadata's block cache and the map's history are
  the suspects, and both are bounded.

## An hour, with the bounds

[`fault-test soak --duration 1h`](../../docs/internals/testing.md#soak) ran commit `daec0ef` for 61 minutes on a 6-core virtual machine. Its 27 cycles had 909 faults,
17,740 splits, 6,254 moves and 3.0 million recorded operations, and no violation. The split stall p99 of a cycle was at most 0.7 s, and the longest stall 19 s.
Among the splits that a fault overlapped, the p99 was over 2 s in three cycles, and at most 2.5 s.

Every resource had the trend `plateau`. Each cell has the medians of the run's three thirds, for a process that ran the whole time.

| role | live heap, MiB | direct memory, MiB | threads | file descriptors | disk, MiB |
| --- | --- | --- | --- | --- | --- |
| `coordinator` | 12, 13, 13 | 8, 8, 8 | 62, 62, 61 | 40, 42, 42 | 81, 106, 90 |
| `file-server` | 23, 25, 25 | 40, 48, 48 | 42, 42, 42 | 879, 927, 862 | 44, 40, 39 |
| `master` | 17, 18, 17 | 16, 16, 16 | 21, 22, 22 | 43, 42, 43 | |
| `region-server` | 30, 31, 34 | 128, 128, 128 | 24, 24, 25 | 44, 44, 44 | |

| resource | medians |
| --- | --- |
| Znodes | 866, 936, 918 |
| A region server's log, MiB | 1.2, 1.2, 1.0 |
| Its cached catalog records | 1,075, 1,481, 792 |
| The expiring table, MiB, of 3.6 million rows written | 14, 14, 14 |

The region server's live heap had medians of 29 to 32 MiB in the first five sixths, and 37 MiB in the last. That is below the threshold of `growing`. The [likely cause](../decisions/resource-plateaus.md#a-region-servers-heap), the block cache of a fenced incarnation, was then freed at once. The run was not repeated after that fix.

## An hour, with the fixes after 0.2.0

`fault-test soak --duration 1h --seed 3107` ran commit `40142bbe` on 4 CPUs of a busy machine. Its 26 cycles had 442 faults, 4,286 splits, 1,271 merges and 979,015 acknowledged operations, and no violation.

It **failed** its trend check. The active master's live heap had medians of 28, 34 and 42 MiB, and the other 21 resources had the trend `plateau`.

The first guess was the metadata's block cache. Three class histograms of a master in a second run showed the console's history instead: its `SampledKey` instances rose from 18,000 to 105,000.
The history keeps up to 64 KiB for each 10 s of the last hour, so it fills for as long as that soak ran.

## Two soaks that missed the time to settle

Both had the same seed, and 4 CPUs that the cluster and its clients saturated. Neither had a lost write or a wrong result.

| commit | result |
| --- | --- |
| `cefa5b00` | **Failed** in its first cycle: a round took 69 s to settle, against 30 s. A build and a second cluster shared its CPUs |
| `7a7b265a` | **Failed** in cycle 18, after 232 faults, 1,925 splits and 576,111 acknowledged operations: one of 169 rounds took 31.6 s. The median was 5.8 s. The machine's other CPUs were overloaded |

A round has settled when one `check` finds no split in transition and every region is then online. In that last round, three successive checks took 6, 11 and 14 s, and none reported a violation.
Regions kept moving meanwhile. The history does not record which region failed the first two polls, so it cannot show whether one stayed in transition.

## 80 minutes

`fault-test soak --duration 80m --seed 3107` ran commit `a20ef78e` on 8 CPUs of its own, twice as many as the three runs above. The machine's other CPUs were overloaded.
Its 36 cycles had 969 faults, 15,099 splits, 5,354 moves and 2,699,157 acknowledged operations, and no violation. All 22 resources had the trend `plateau`.
A shutdown of the machine had ended an earlier run with these options, which had no violation in the 19 cycles that were read.

The master's heap stopped growing once the console's history was full:

| median in the 10 minutes from minute | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The master's live heap, MiB | 27 | 33 | 36 | 39 | 42 | 44 | 45 | 41 |
| A file server's disk use, MiB | 299 | 206 | 228 | 281 | 330 | 344 | 388 | 347 |
