# Under a rate limit, `import` and Spark fail, and the Kafka sink resends

An independent model tester found it. At 100 requests a second, `import` wrote about 2,900 of 6,000 rows. A Spark job failed after 120 s, and the sink committed at a quarter of the limit, because it resent its whole buffer after each timeout.

## Cause

`BufferedBulkWriter` starts up to 16 MiB of rows at once, and each row's timeout includes its wait behind the others.

## Fix

A bulk row that expires without any effect, while it is queued or rejected as overloaded, starts again with a new timeout and keeps its position in the send queue. That needs evidence that the table is slow and not down: a rejection by a rate limit, or an acknowledgement of the same writer, during that timeout. Without it, all rows still fail together.

A window of started rows, sized by acknowledgements, was considered and not built. It does not help rows that are already started when a limit is set, it adds a slow start to every writer, and the rows of one unavailable region would fill it.

## Cost

After progress stops, a queued row can fail after two timeouts instead of one. Each acknowledged row reads the monotonic clock once more, which was not measured.

## Tests

`BulkWriterBacklogTest`, from 0.02 to 100 rows a second.
