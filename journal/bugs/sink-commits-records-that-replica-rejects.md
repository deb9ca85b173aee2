# The Kafka sink commits valid records that a replica has rejected

An independent model tester found it. A connector that was pointed at a replica before its promotion sent all 2,000 records to the dead letter topic, and committed them.

## Cause

The sink took every `INVALID_ARGUMENT` except an unknown family for an invalid record. That code also covers a read-only table, a malformed request and the rejection of an old client.

## Fix

The rule is inverted. A failure is specific to a row only if a server has rejected that row under a schema that is not a replica's, and `RetryPolicy` alone decides so. The sink reports only those, and fails without a commit on anything else. A server executes a request only under the schema version that it names, so this needs no new field, and works with servers of 0.4.0.

A new constant in `InvalidRequestException.Reason` was rejected, because it would break exhaustive switches in programs.

## Cost

None in the normal path. A task on a replica needs a restart after the promotion.

## Tests

`SinkTaskTest#failsWithoutCommitIfTableIsReplica`.
