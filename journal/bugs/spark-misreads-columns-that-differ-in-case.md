# Spark misreads two columns whose names differ only in case

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** With the schema `key STRING, v DOUBLE, V BIGINT`, a job that used both columns read the cell `12` as 4622945017495814144, without an error.

**Cause.** Spark's column pruning matches names in any case, so the schema that it passes to the connector gave `V` the type of `v`. The plan kept the declared type, and read the bits of a double as a long.

**Fix.** `TableScanBuilder` takes only the names from that schema, and each field from the table's. Rejecting such names was no option, because inference produces them. The cost is one lookup per column and query.

**Test.** `DataSourceTest#readsColumnsThatDifferInCaseWithTheirOwnTypes`.
