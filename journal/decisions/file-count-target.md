# A level file count

## Problem

A rate counts as sustained only if files per region do not grow. They rose from 12 to 16 in every run of 3 minutes, even with idle CPUs. That was no backlog.
A server's flush has a fixed size, so each region's part shrinks while splits multiply the regions, and so do the merged files. Early in a run, splits also forced the rewrite of regions that had only a few files.

## Options

A model of the policy, with one server's flushes at 400,000 rows/s. Flushes 27 to 81 are the 3 measured minutes.

| rule | deferred references | files a region in those minutes | rewrites of a byte before; in their halves |
| --- | --- | --- | --- |
| Merge whenever the sizes allow | 128 | 12.2 to 16.5 | 0.78; 0.98, 0.96 |
| The same | 384 | 11.4 to 17.1 | 0.59; 1.18, 1.01 |
| Guards half as dense | 128 | 8.8 to 12.7 | 0.78; 1.05, 1.36 |
| Each region aims at a mean of 16 | 384 | 9.5 to 19.0 | 0.83; 0.72, 1.20 |
| **The server merges while its mean exceeds 16** | **384** | 13.1 to 16.0, and 15.8 or 15.9 at the start, middle and end | 0.52; 1.12, 1.01 |

A rule for each region fails because one flush advances all regions together. The server's mean is a feedback, which spreads the merges over time.
It only defers merges, so a server with many time windows merges as before. The limit of 32 runs still bounds each region.

**Wrong guess:** that more files would save bytes. With a target of 20, a byte was still rewritten once.

Without a bound on the data, the count must grow with its logarithm at some point. In the model that begins after about 200 flushes. [Real runs](peak-rate.md#the-result) have the measured counts.
