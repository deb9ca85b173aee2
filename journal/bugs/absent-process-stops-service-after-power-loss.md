# After a power loss, one absent process stops service until an operator acts

The manual already described it. All machines lose power, and one file server or coordinator does not start. Regions can then stay unserved
indefinitely, which breaks the promise that a split settles within 30 s of any failure. **It is not fixed, because no timeout is safe.**

## Cause

A log has the replicas A, B and C, and two acknowledge a write. A is absent after the power loss. Two histories are possible, each with one faulty disk:

| | before the power loss | the faulty disk | A | B | C |
| --- | --- | --- | --- | --- | --- |
| 1 | Nothing is written after length `n` | A is destroyed | gone | `n` | `n` |
| 2 | A and B acknowledge writes up to `m > n`, while C lags | B is rolled back to `n` | `m`, and slow to start | `n` | `n` |

B, C and the coordinators hold the same bytes in both, since no acknowledgement waits for the coordinators. So any rule acts alike in both until A returns.
To serve within a time `T` in the first history, it must seal the log at `n`. It then does so in the second too, whenever A takes longer than `T` to start,
and loses acknowledged writes. A's return cannot undo that: reads have missed those writes, and conditional updates have built on their absence.
Serving only reads would return outdated rows. The same argument holds for a coordinator's transactions.

## Attempts

Release 0.1.0 had a timeout of 15 s, and [lost 8,165 acknowledged writes](../decisions/absent-replicas.md#independent-check) in the second history.
[That entry](../decisions/absent-replicas.md#evidence-that-avoids-the-wait) has the evidence that ends the wait wherever the absent disk cannot hold the only copy, and the rejected designs.
The histories differ only if every acknowledgement waits for a third disk or for ZooKeeper, which is another write protocol.

## What remains

The cluster keeps the data and waits. `check`, `node list`, readiness and a critical alert name the absent process. Only the operator knows whether its disk exists,
and [ends the wait](../../docs/reference/guarantees.md#waiting-for-an-absent-process) by starting it, replacing it or declaring it lost.

## Tests

`AbsentFileServerTest#servesWithin30SecondsOfPowerLossWithoutAbsentServer` is the first history, and an expected failure.
`#keepsWritesAcrossUndetectedRollbackBesideAbsentServer` is the second.

Release 0.4.0 removed the optional `coordinator.absent-member-timeout` and `file-service.lost-replica-timeout`. Each turned one rolled-back disk into a silent loss, and the first also disabled pins.
A script that runs `node declare-lost` has the same effect, and leaves a record that the returning disk respects.
