# A resumed SQL query or a Spark read continues in a new table of the same name

Models found both by reading the code. If a table was dropped and created again, restored or undropped during the read, the result had rows of both tables, and ended normally.

## Cause

A scan binds itself to the table of its first page. A resumed `ExecuteQuery` and each Spark task start a new scan, which looked the name up again.

## Fix

`DefaultQueryReader` takes the expected table id, and checks it before every page. Spark's driver puts the id into each partition. The gateway puts it into the prepared query, which a client sends again with its resume token.
Before the first result, a replaced table yields Bigtable's `PREPARED_QUERY_EXPIRED`, and Google's Java client then prepares again by itself.

The id was first meant to go into the resume token. A gateway of 0.4.0 reads every byte of a token as a position, so that would have needed a feature level. It parses a prepared query as SQL, and so skips an id in a comment.

## Cost

A query that a gateway of 0.4.0 has prepared or executes stays unbound. A program that uses the gRPC stubs directly must prepare again after the table is replaced. A Spark `Dataset` that has been collected keeps its plan, so collecting the same object again after a replacement fails. Planning a Spark read takes one more lookup.

## Tests

`QueryCallTest#rejectsResumptionInNewTableOfSameName`, whose first form showed the bug as an expected failure, `JavaClientChecks#preparesStatementAgainAfterItsTableIsReplaced` and `DataSourceTest#failsReadWhoseTableIsReplacedBetweenPartitions`.
