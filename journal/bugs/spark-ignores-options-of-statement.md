# Spark ignores the options of a statement

Two independent model testers saw it. `INSERT INTO t WITH (table='other')` wrote to `t`, and a read returned its rows.

## Cause

A table's options are parsed when it is resolved, and those of a scan or write were never read.

## Fix

A statement whose options differ from its table's fails. Applying them instead would use a schema and layout that belong to the other table.

## Cost

None.

## Tests

`DataSourceTest#rejectsStatementThatNamesAnotherTable`.
