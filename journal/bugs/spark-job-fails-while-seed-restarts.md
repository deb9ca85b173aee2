# A running Spark job fails while its seed restarts

An independent model tester found it. With one master as the seed, a restart of 3 s failed all four attempts of the next task, and so the job.

## Cause

Each task creates a client, and a client that has not reached the cluster retries nothing, so that a wrong address fails promptly. Spark has no delay between attempts.

## Fix

A task repeats its first contact for up to the operation timeout. The creation of the table has already validated the seeds, and still fails at once.
Another tester found the same gap in the driver, which fetches the timestamp of a write after a shuffle. That, and the planning of a read, now connect as a task does.

Passing the region servers' addresses to the tasks as further seeds was rejected: a new client trusts its seeds, and such an address can belong to another cluster by the time a task starts.

## Cost

One lookup of the table per task, which was not measured.

## Tests

`DataSourceFaultTest#startsTaskWhileItsOnlySeedRestarts` and `#startsWriteAfterShuffleWhileItsOnlySeedRestarts`.
