# The Spark data source

`export` passes through one client, and would need 19 hours for one day of the fleet. The source should reach 70% of the Java client's
rate on the same cores, and lose or repeat no row across splits and retried tasks.

## Rows and timestamps

| option | assessment |
| --- | --- |
| One Spark row per key, with the timestamp of its newest cell | A round trip through Parquet moves older cells to that timestamp, and loses versions. A time range cannot be pushed down, because it changes which cell is the newest |
| A timestamp column per qualifier | Doubles the columns, and has the same problem with time ranges |
| One Spark row per key and timestamp | Chosen if the schema has `timestamp`. It is lossless, a time range is exact, and a reading is still one row |

`layout=cells` covers tables whose qualifiers are data. A schema that is inferred from a sample can lack a rare column, and an export
would then lose it silently. So the inferred schema carries a marker, and a read of all columns fails at an unknown one.

Partitions are key ranges from one `listRegions`, so splits need no handling. A write without timestamps takes one from the driver,
because a server's timestamp would add a version per retried task.

## Column pruning

Selecting only the used columns is wrong in a sparse table: `SELECT speed` would return fewer rows than `SELECT *`. It is right only if
Spark pushes down `IsNotNull` for one of them. For the other queries, the first version sent a filter that interleaves the used columns
with all cells stripped of their values. The guess that this beats sending everything was wrong. Reading one of ten columns, in
thousands of rows/s, on 3 vCPUs shared with the cluster, in three alternating runs:

| read | values of 40 bytes | values of 1 KiB |
| --- | --- | --- |
| The client, selecting that column | 624, 563, 888 | 65, 106, 110 |
| Spark, with `IS NOT NULL` | 455, 596, 707 | |
| Spark, with the stripping filter | 181, 224, 266 | 40, 46, 68 |
| The same without `timestamp`, where one stripped cell per row suffices | 283, 332, 325 | |
| The same with `branchOn` in place of `interleave` | 336, 418, 395 | |
| Spark, receiving all values | 423, 486, 556 | 48, 45, 80 |

On loopback, the filter halves the rate for small values, and nearly breaks even at 1 KiB. There, the unfiltered read moves 0.5 to 0.8 GB/s,
which a real network would limit. So each task samples 16 rows, and strips only if their values average 1 KiB. That threshold was not measured over a network.

## Rates

On 3 vCPUs, Spark wrote at 97%, 92% and 89% of the client's rate, and read all columns at 92%, 79% and 85%. docs/guides/spark.md has a later
series on 7 vCPUs, in which one write and one pruned read missed 70%. The client's own write rate varied from 121,000 to 176,000 rows/s there.

## Found on the way

A review found that Spark reads an absent cell as 0 if the user's schema declares the field non-nullable, as the schema of a bean with
a primitive does. The source now makes every field nullable.

The trial of the HBase migration failed with a `NoSuchMethodError`. A second `make dist` in one checkout had shaded its own earlier
output, whose classes took precedence, so the tarball had an old client. Forcing the creation of both input jars fixed the classes,
but let `source:jar-no-fork` replace the shaded sources with an empty jar. `build-tarball` now deletes the earlier jars.

## Untried

- Writes through bulk load, which did not exist yet.
- A selection that returns a marker per row and timestamp, without the filter engine. It would make pruning as fast as with `IS NOT NULL`.
- Columnar batches. They would need a cursor over a row's cells that copies nothing, which the public client lacks.
- Partitions smaller than a region, for a table with fewer regions than cores. The public client offers no keys inside a region.
- `scanAll` for a long `IN` list, whose keys now take one round trip each within a partition.
