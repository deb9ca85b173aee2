# The Kafka sink stalls after a resume with a full buffer

An independent model tester found it. After an outage, a connector that had been paused and resumed meanwhile consumed nothing for 50 and 53 s, against 2 s without the pause. 0.4.0 took 55 s. No record is lost.

## Cause

A task with a full buffer pauses its partitions, and limits each poll so that its next `put` can resume them. The resume wakes a poll that has consumed this limit. Connect then polls again without calling the task, until its next commit is due.

## Open

These were rejected by reading Connect's `WorkerSinkTask`, and none was built:

- A timer that renews the limit comes too late, because the second poll follows the first at once.
- A commit request is cleared before the poll that is woken.
- Dropping batches and rewinding instead of pausing would keep the polls short. But Connect takes a rewind for a commit, so each would have to fetch and write the whole buffer again.

## Test

`SinkTaskTest#resumesPartitionsIfWakeUpEndsPollWithFullBuffer` is an expected failure.
