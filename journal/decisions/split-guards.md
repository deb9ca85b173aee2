# Merging a byte about once while regions split

## Problem

Compaction wrote 40% of the main job's disk bytes. Each split rewrote its whole parent at once, because the policy counted the sibling's half of a file as dead.

## Deferring references is not enough

**Wrong guess:** that references could simply wait for merges that are due anyway. The number of regions grows with the data, so the number of references then grows too. If it
is bounded, references must be rewritten as fast as splits create them, and the saving is gone. Only files that a split does not divide avoid both.

So a compaction ends its output files at **guards**, the region's median, quartiles and octiles, and later compactions and splits reuse a guard that is near enough.

`SplitRewriteSimulationTest` runs the policy on one server, which at 400,000 rows/s flushes about 18 times a minute. These figures are from growth factors of 10 to 16, which are now
[13 to 17](expiry-and-tombstones.md).

| files from one merge | smallest, of the region size limit | deferred references | rewrites of a byte after 70; 130; 200 flushes | files a region; references, after 130 |
| --- | --- | --- | --- | --- |
| 1 | | none | 1.89; 2.10; 2.18 | 9; 0 |
| 1 | | 128 | 1.78; 2.06; 2.15 | 10; 111 |
| 1 | | all | 0.91; 1.01; 1.50 | 15; 1,295 |
| 2 | 1/32 | 128 | 1.16; 1.28; 1.48 | 17; 117 |
| 8 | 1/32 | none | 0.93; 1.06; 1.69 | 21; 0 |
| 8 | 1/32 | 128 | 0.93; 1.03; 1.61 | 20; 113 |
| 8 | 1/64 | 128 | 0.93; 1.03; 1.60 | 30; 113 |
| **8** | **1/16** | **128** | 0.93; 1.20; 1.60 | 15; 117 |

Guards bring nearly all of the gain. The last row was chosen because its files per region stay between 12 and 15 throughout. By 200 flushes a second level of merges has begun.

## Measurements

`bench fleet` compared `4f9d4fc` with `e0cc1c6`, which differ by this change alone.

**Short runs gain nothing.** Three runs each by turns on an idle machine: 260,000 rows/s, 100,000 vehicles, 18 s of warm-up and 25 s measured, servers on 8 cores.

| | before | after |
| --- | --- | --- |
| Disk bytes a row, preload included | 934; 937; 935 | 931; 933; 924 |
| Server µs a row | 25.7; 25.8; 22.6 | 25.6; 23.6; 24.8 |
| Write p99, ms | 53; 46; 27 | 38; 35; 33 |
| Files a region at the end | 7.0; 6.4; 6.6 | 10.7; 10.3; 10.5 |

The probable reason is that regions this young split before their first merge, so both versions rewrite a byte once.

**Longer runs rewrite 40% less.** One run each of 30 and 180 s, at an eighth of the scale: 50,000 rows/s, 50,000 vehicles and `region.flush-size=32MiB`. A temporary
patch logged the output of each job. Both ran at once on overloaded CPUs, so only bytes and counts are evidence. Both fell seconds behind in the warm-up, the new version further: 316 of its
warm-up operations timed out. Neither had a violation.

| | before | after |
| --- | --- | --- |
| Compacted bytes per flushed byte | 1.50 | 0.90 |
| The same in the cluster's second; third; fourth minute | 1.20; 1.74; 2.07 | 0.77; 1.18; 0.91 |
| Splits | 247 | 245 |
| Files a region at the start; middle; end | 3.7; 8.7; 7.3 | 7.2; 14.1; 13.2 |
| References | 68; 14; 214 | 194; 313; 236 |
| Garbage files | 5; 19; 13 | 0; 3; 8 |

## Smaller changes, not measured alone

- A plain row with one source goes from its block or memtable to the output block without a merge or an intermediate copy.
- One flush gives every region a file, so all merges became due together. The growth factor now varies by region.
- **Copying compressed blocks was not built.** Every input of the main job has rows of every vehicle, so no block is free of overlap. Where keys ascend, large files now count as
  one run and are not merged at all.

A server does not learn that a sibling on another server has rewritten its half of a file. The limit of 10 minutes on a deferral bounds how long those bytes stay.
