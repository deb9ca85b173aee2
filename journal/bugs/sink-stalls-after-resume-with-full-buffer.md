# The Kafka sink stalls after a resume with a full buffer

An independent model tester found it. After an outage, a connector that had been paused and resumed meanwhile consumed nothing for 50 and 53 s, against 2 s without the pause. 0.4.0 took 55 s. No record is lost.

## Cause

A task with a full buffer pauses its partitions, and limits each poll so that its next `put` can resume them. The resume wakes a poll that has consumed this limit. Connect then polls again without calling the task, until its next commit is due.

## Fix

If a task has buffered rows or paused partitions, and Connect does not call it for 2 s, `PollLimiter` renews the limit and wakes the [worker's consumer](sink-fails-after-interrupted-assignment.md#fix). It does so once, because Connect repeats a revocation's commit recursively after each wake-up. The tester's script then continued after 1 s.

These were rejected by reading Connect's `WorkerSinkTask`, and none was built:

- A timer that only renews the limit comes too late, because the second poll follows the first at once.
- A commit request is cleared before the poll that is woken.
- Dropping batches and rewinding instead of pausing would keep the polls short. But Connect takes a rewind for a commit, so each would have to fetch and write the whole buffer again.

## Cost

One thread per task.

## Test

`SinkTaskTest#resumesPartitionsIfWakeUpEndsPollWithFullBuffer`
