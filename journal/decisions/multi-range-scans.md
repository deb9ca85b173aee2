# Scans of many ranges

"The last minute of these 200 vehicles" took 200 requests, each with its own response and read barrier. The gateway
read a row set 8 ranges at a time, so it needed 25 round trips.

## Design

`scanAll` gives each scan the cursor that a single scan has, and only groups their page reads by server, as a multi-get
groups keys. Splits, moves, retries and limits therefore need no new logic, and the server stays stateless. It responds
with a prefix of the pages, which ends at 1 MiB, 1,000 pages, 10 ms, or 32 pages that wait for blocks. The prefix never
grows between attempts; otherwise each attempt would load and retain the blocks of 32 further ranges.

These options were rejected without being built:

| option | drawback |
| --- | --- |
| One cursor over a sorted set of ranges | It visits the servers one after another, and allows neither overlaps nor mixed directions |
| Group all concurrent scans of a client implicitly | A short scan would wait for the blocks or the filter of an unrelated one |
| A selection per range on the wire | A filter of 20 KB would be sent 200 times |
| 200 open readers in the gateway | Each may hold a page of 256 KiB, so three calls would take all permits for reading ahead |

The gateway instead reads 32 ranges under one permit, with first pages of 8 KiB. A longer range continues with full
pages, and up to 8 later ranges of its batch read ahead under permits of their own. So ranges between 8 and 256 KiB cost
a second request; the last two rows below measure that.

## Measurements

`MultiScanBenchmark` reads 200 random vehicles of 2,000, one query at a time, and checks every key. Rows have 400
bytes, and are flushed and cached, in 10 regions on 3 region servers. The methods alternated after a warm-up: 3 runs of
4 s for the first four rows, and 9 runs of 2 s, in groups of 3, for the others. Other work kept the 32 cores at a load
of 33 to 47, and CPU time includes JIT compilation, so the ranges are wide. The row sets without batches ran on a
second cluster, built with `ReadPlan.batchesRanges` false.

| ms per query | rows per range | median latency | CPU of region servers | CPU of gateway | CPU of client |
| --- | --- | --- | --- | --- | --- |
| 200 scans in sequence | 12 | 53 to 64 | 21 to 28 | | 9 to 40 |
| 200 concurrent scans | 12 | 1.4, 1.1, 4.9 | 2.0, 1.6, 4.0 | | 1.2, 0.9, 1.7 |
| `scanAll` | 12 | 1.2, 0.9, 3.2 | 1.5, 1.2, 3.5 | | 1.0, 0.7, 1.2 |
| 200 `ReadRows` calls in sequence | 12 | 164 to 294 | 41 to 60 | 70 to 275 | 198 to 338 |
| One row set, without batches | 12 | 17 to 36 | 7.3 to 21 | 5.5 to 10 | 16 to 32 |
| One row set, with batches | 12 | 5.0 to 13 | 2.3 to 7.2 | 2.4 to 13 | 4.6 to 14 |
| One row set, without batches | 60 | 22 to 28 | 11 to 14 | 10 to 15 | 25 to 37 |
| One row set, with batches | 60 | 23 to 26 | 11 to 15 | 10 to 18 | 23 to 31 |

The large gains are for blocking callers and for the gateway's short ranges. Against 200 concurrent asynchronous scans,
`scanAll` saves only 12 to 25% of the region servers' CPU. Longer ranges neither gain nor lose in the gateway.
Cold blocks, skewed keys and open-loop load beside ingest were not measured.
