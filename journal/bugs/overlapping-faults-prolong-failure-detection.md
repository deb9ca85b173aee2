# A split stalls for over 2 s although every role has its quorum

The manual listed runs that missed promise 4. An independent model tester analyzed `fault-test --duration 9m --seed 9245`, whose split p99 was 2,318 ms.
In three episodes, the master took 2.1 to 2.7 s to detect a paused or partitioned region server, although the timeout is 1 s.

## Cause

- Every new owner of a dead server's regions got 2 s more, even if its replay ended after 0.1 s, if it received no region, or if it was already paused.
- A new master counted a server's unresponsive time only from its predecessor's failure.

## Fix

`ReplayExtension` takes effect with the response to a heartbeat that precedes the replay. It outlasts the replay by the replay's own duration, and still ends after 2 s.
Ending it with the replay was rejected, because the clients' backlog follows a long replay. So a replay of 1 s or more keeps the whole extension.

The active master reports the servers' unresponsive times in each response to a standby, less what earlier pauses have added to their timeouts.
The standby adds them to its own count, only for servers that do not respond to it either.

| simulated seconds from a server's pause until its regions are replayed | before | after |
| --- | --- | --- |
| It pauses 0.3 s after it has taken over regions | 2.88 | 1.08 |
| It pauses just before another server is killed | 3.18 | 1.08 |
| The master is killed 0.9 s after the pause | 1.99 | 1.19 |

## Cost, and what remains

Each batch of replayed regions costs one heartbeat. A new owner that pauses for over 1 s after a short replay is declared dead like any other server.

At first that included a pause that began as the clients' backlog arrived, and `RecoveryTest.keepsServerThatIsUnresponsiveJustAfterItWasGivenALog` had been weakened to pass.
A model-written review found this. The original test is restored: the extension now shrinks only with a response two heartbeat intervals after the replay.
A pause that begins before that response is detected as late as one during the replay.

These overlapping faults still take over 2 s. Each looks like a slow process, so a shorter wait would cause false deaths.

- The master *pauses* just before its verdict on a paused server. The two timeouts then run in sequence: 2.08 s in the simulation.
- A new owner pauses *during* its replay: up to 3 s.
- A large share of the servers is unresponsive at once, or a server has just survived a long pause. [Both raise the timeout](../../docs/internals/master.md#failure-detection).

## No design bounds every stall

Promise 4 bounds the 99th percentile of a run's splits. A bound on every split, whenever each role has its quorum, is impossible:

1. One process at a time can acknowledge a range's writes (promise 2). While it is paused, the range stalls until it resumes or has been replaced.
2. A paused process sends nothing, and neither does a healthy one between two messages. So a replacement takes some time T above zero: a timeout, a fence and a commit.
3. Pause the owner. When its replacement is about to serve, pause that one and resume the first. At most one process is paused at any moment, so every role keeps its quorum.
4. After n such pauses, the range has stalled for n times T, which exceeds 2 s for some n. The same holds for the active master, whose commit the replacement needs.

With the default timeout of 1 s, n is 2, whether the faults hit two servers or a server and the master. `SuccessivePausesTest` runs this schedule with shorter timeouts, which only need more pauses:

| `master.failure-timeout` | pauses | simulated stall |
| --- | --- | --- |
| 1 s | 2 | 4.4 s |
| 500 ms | 4 | 5.5 s |
| 250 ms | 8 | 5.9 s |

These stalls exceed n times the timeout, because each new owner pauses during its replay, and so has its extension.

A standby could halve its timeout while a server's recovery is overdue. That was not built. It would fix one order of two faults, and turn a master's pause of 0.7 s into a failover,
which [takes over 13 s](splits-settle-late-after-restart.md#on-4-cpus) with large metadata on few CPUs. A run in which over 1% of the splits meet successive faults therefore still misses promise 4.

## The three seeds after the fix

`fault-test --duration 9m` ran once per seed on `67f9ccb7`, on 8 CPUs of its own. Other tests used the machine's other CPUs and its disk.

| seed | faults | split p99, ms | merge p99, ms | result |
| --- | --- | --- | --- | --- |
| 8144 | 116 | 597 | 772 | passed |
| 8145 | 116 | 1,454 | 2,368 | **missed** promise 4 for merges |
| 9245 | 128 | 1,970 | 1,970 | passed |

No run lost a write or gave a wrong result. With seed 8145, nine merge requests took over 1.9 s. Three overlapped a power loss of all processes or the restart after it,
two overlapped full disks on three or four of the four file servers, and each of the other four overlapped two or three faults.

## Tests

In `MachineLossTest`, the two `appliesThePlainTimeout...` tests and `continuesTheTimeoutOfAServerAfterTheMasterIsKilled` failed before the fix.
Its `keeps...` tests, which pass before and after, and `FailureDetectorTest` guard against false deaths.
`recoversWithin2SecondsIfTheMasterPausesJustBeforeItsVerdict` and `SuccessivePausesTest` are expected failures.

With the later [health policy](../decisions/health-policy.md), only the case of eight pauses still fails.

## A failed attempt at eight pauses

A delay was made to raise its process's timeout at most to the failure timeout, if it had led to a verdict while no other process was suspect. The eight pauses then took under 2 s in the simulation.

It was reverted. `HealthPolicyTest.remembersPauseOfServerForTenTimeouts` failed: a server that paused again 1 s after its fence was fenced after 1.1 s, and the test requires at least 1.5 s.
The master cannot tell this schedule from a region whose load silences each of its owners in turn, where the raised timeout is what ends the series of failovers. A narrower rule, which applies only after another server's verdict, would remove just that protection, and was not built.
