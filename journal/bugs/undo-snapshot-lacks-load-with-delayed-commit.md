# An undo snapshot lacks a load whose commit was delayed

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** In the simulation, a load's commit was delayed by 800 ms while its family was dropped. The load succeeded, and a clone of the undo snapshot had no row. Real processes were not tried.

**Cause.** The flush before the snapshot did not wait for a commit in flight. The server reported an unknown outcome, but the client's retry found the loaded range, which is a success.

**Fix.** A requested flush waits for such a commit. No later one starts while the drop is pending.

**Rejected.** Failing the retry while a drop is pending. After the drop of a family, the next retry would succeed.

**Cost.** A flush or drop can wait for one commit. A region server of 0.4.0 does not wait.

**Test.** `BulkLoadTest#includesLoadWithDelayedCommitInUndoSnapshot`, with the mutant `flush-awaits-load`.
