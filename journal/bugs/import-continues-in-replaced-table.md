# An import or a Spark write continues in a new table of the same name

An independent model tester found it. `import --bulk` reported 150,000 rows and exited with 0, and the table had 117,454, because it had been dropped and created again between two files. Earlier testers had suspected it of Spark's writes. `import` without `--bulk` had it too.

## Cause

Each load file and each row resolved the table's name anew.

## Fix

Both imports, and the driver of a Spark write, look up the table's id first. Their operations carry it in their `CallerScope`, and the router sends none to another table.
The Kafka sink and a program's own `BulkWriter` or `LoadFileBuilder` still follow the name, because they may run for any time.

## Cost

One lookup per import or job.

## Tests

`TransferCommandsTest#importFailsIfTableIsReplacedAfterItsStart` and `DataSourceTest#failsWriteWhoseTableIsReplacedAfterPlanning`.
