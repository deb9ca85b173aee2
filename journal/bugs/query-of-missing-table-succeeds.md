# A query of a missing table succeeded

An independent model tester got `COUNT(*) = 0` from a table that did not exist, because the query's time range was empty. `PrepareQuery` never checked the table, and an unknown family passed if no row matched.

**Cause.** An empty scan sends no request. The families were checked with the first row.

**Fix.** An empty query and `PrepareQuery` read one key with a filter that blocks all cells, so a server checks the table and the caller's right. `DefaultQueryReader` checks the families against the schema of each attempt, which replaces a further get.

**Cost.** `PrepareQuery` takes a round trip to the table's first region, and waits while that is unavailable.

**Test.** `QueryCallTest.checksTableAndFamiliesIfConditionsSelectNothing`.
