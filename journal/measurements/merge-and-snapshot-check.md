# An independent check of merges, snapshots and range deletes

A model that had written none of these read their code and every changed test, and then ran them under faults with new seeds. No run lost a write or returned a wrong result.
**Three of eight runs missed the p99 of 2 s**, for splits or merges.

## Real processes

`fault-test --duration 9m`, each run on an 8-core virtual AMD EPYC. The first four rows precede snapshots and range deletes. The eight runs had 907 faults and 2.1 million
acknowledged operations.

| seed | splits | of them over 2 s | p99, ms | merges | of them over 2 s | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 8144 | 994 | 11 | **2,239** | 308 | 5 | **2,106** |
| 8145 | 1,648 | 11 | 1,156 | 524 | 7 | **2,293** |
| 8146 | 1,535 | 9 | 1,262 | 495 | 2 | 1,461 |
| 8147 | 1,831 | 10 | 1,075 | 596 | 5 | 1,591 |
| 9244 | 970 | 6 | 1,500 | 297 | 1 | 1,489 |
| 9245 | 1,206 | 14 | **2,356** | 383 | 7 | **3,588** |
| 9246 | 1,073 | 5 | 1,323 | 330 | 2 | 1,490 |
| 9247 | 1,494 | 3 | 691 | 459 | 1 | 1,126 |

Each stall over 2 s overlapped a power loss, the loss of the file servers' quorum, or several faults at once. Merges are judged by the same code as splits, and their median
was within 8 ms of the splits' in every run. An outage caught 0.64% of the splits and 0.88% of the merges. That is so close to 1% that the draw of faults decides a run, and more so
for merges, of which there are a third as many. The limit and the faults were left as they are.

Commit `f3f556b`, which has no merges, passed with the first four seeds, at a p99 of 778 to 1,357 ms. It drew partly different faults. In the two runs that were
analyzed, 20 of 2,526 splits (0.79%) took over 2 s. So the margin was as small before.

The longest time to settle was 21 s, after a power loss. All regions had opened after 11 s. The balancer then started 89 moves, which took up to 8 s, and a moving region does not count as settled.

Nine benchmarks with checked reads, among them scans and 16 MiB puts, passed on servers that ran with `-ea`, which overwrites every pooled array on its release.

## Simulation

The settings combined automatic merges after 1 s, rebalancing every second, scarce memory and blocks so small that most values are external.

| variant | runs | failures |
| --- | --- | --- |
| Random, failpoint and commit faults | 3,283 | 0 |
| Random faults, with values of 2 to 3 MB | 248 | 0 |
| `ClusterModelTest`, with clones and undrops added | 6,052 | 0 |

A first attempt also gave the metadata region blocks of one byte, and 8 of 1,697 runs failed with a timeout or in `GarbageInspector`. All eight had that setting. The failures ended once that region kept blocks of 1 KiB.

A later model reproduced the `GarbageInspector` failure in 1 of 200 runs with `storage.block-size=1B`, and it was the inspector's own. Its scan of the metadata took 8 s, and the idle metadata region flushed every 5 s.
It compared a file listing from before the scan with the root record from after it: each "missing" file existed, and each "unreferenced" one had been deleted. It now lists the files after the scan,
and that run and 218 new ones pass, 122 of them also with scan pages of one byte. The timeouts did not recur.

## Found by reading

- A snapshot could copy a range tombstone while the region's owner, which awaited the reply to its commit, still served the rows. The range now rejects reads during the commit.
- A range delete could be acknowledged after a drop had copied its region, so an undrop would have restored the rows. It is now rejected.
- `SplitAnalysis` did not count a split at a key that an automatic or unacknowledged merge had removed.
