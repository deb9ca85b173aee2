# A standalone Kafka worker exits if it starts during an outage

An independent model tester found it. After a power loss, a worker that started before the cluster exited with status 3.

## Cause

A standalone worker validates its connectors at every start, and the validation reported an unavailable cluster as an invalid property.

## Fix

The validation logs a warning if the request was refused, and reports only definite failures. A missing table or family still fails the task without a commit.

## Cost

A wrong address in the seeds is no longer rejected when the connector is created.

## Tests

`SinkTaskTest#validationAcceptsUnavailableCluster`.
