# The Kafka sink commits past a record whose dead letter has failed

An independent model tester found it. An invalid record was in neither the table nor the dead letter topic, if the broker rejected its letter, or if the letter with its headers exceeded the producer's size limit.

## Cause

The sink discarded the future of `report`, and trusted Connect to await it. Connect forgets the futures after one has failed, and commits while the task stops. If the producer fails at once, `RetryWithToleranceOperator.report` filters the finished future out, and returns a successful one.

## Fix

`DeadLetters` holds each offset back until its letter's future has succeeded, and fails the task if it fails. With a dead letter topic, a future that is done when `report` returns proves nothing. The record is then reported again, and the task fails after four such attempts.

Comparing the record's size with `max.request.size` was rejected: a task cannot read the worker's producer settings, and other failures are immediate too.

## What remains

Connect reports the records that a converter or a transformation rejects by itself, and never waits for those letters. No task sees them.

## Cost

If the broker acknowledges a letter before `report` returns, that letter is written twice.

## Tests

`SinkTaskTest#commitsInvalidRecordOnlyAfterItsDeadLetter` and `#failsIfDeadLetterIsNeverSent`.
