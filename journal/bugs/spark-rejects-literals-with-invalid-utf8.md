# A Spark query fails if two string literals differ only in invalid UTF-8

It is the effect of a check against a wrong answer.

## Cause

Spark converts each pushed filter's literal to a Java string, and maps the residual filters back to their expressions by equality. It would evaluate one of two such comparisons twice, so the connector refuses the query.

## Open

`SupportsPushDownCatalystFilters` passes the expressions themselves, and Spark 4.3 would use it. It was not built, because it is in Spark's internal package and has Scala's collections in its signature. Every query's pushdown would then depend on Spark's version, for one query that gets a clear error and works with `BINARY`.

## Test

`DataSourceTest#rejectsStringLiteralsThatDifferOnlyInInvalidUtf8` is an expected failure.
