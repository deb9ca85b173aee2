# A Spark query failed if two string literals differed only in invalid UTF-8

**Found by** a model's review of the known issues. An earlier fix had replaced a wrong answer with this error.

**Cause.** The connector took Spark's first kind of filters, whose literals are Java strings. Spark maps each residual filter back to its expression by equality, and so evaluated one of two such comparisons twice.

**Fix.** It takes `SupportsPushDownV2Filters`, whose literals keep their bytes and are compared by them. `PredicateFilters` converts the comparisons of a column with a literal for the existing bounds, and treats all else as passing every row. The rejection is gone.

**Rejected.** `SupportsPushDownCatalystFilters` passes the expressions themselves, but is in an internal package and has Scala's collections in its signature.

**Cost.** Spark now hands over more kinds of expression, and the connector returns each as a residual. It calls `CatalystTypeConverters`, which is no public API. Nothing was measured.

**Test.** `DataSourceTest#distinguishesStringLiteralsThatDifferOnlyInInvalidUtf8`, which was the expected failure. It runs Spark locally. No Spark cluster was tried.
