# A coordinator with an empty or old disk

## Problem

ZooKeeper trusts its disk. Write while member 1 is down, stop all, wipe or roll back member 3, and start
1 and 3: they elect a leader, and the acknowledged write is gone.

## Options

| option | verdict |
| --- | --- |
| `zookeeper.db.autocreate=false` alone | Covers an empty disk. It misses a rollback, and a new ensemble never forms |
| An operator creates ZooKeeper's `initialize` file | A manual step, and unsafe if a script repeats it. The file is also deleted before the first snapshot is durable |
| Never vote after a restart until a leader is found | Safe, but the ensemble never returns after a power loss |
| Generations that peers store | Chosen, together with the first option |

A member raises a durable counter before ZooKeeper starts and every second afterwards, and its peers
store it. A disk id proved unnecessary: an empty disk is generation 0, which is behind every known one.

| disk | rule |
| --- | --- |
| Empty, and all peers answer that they do not know it | New: write an empty snapshot, and vote |
| Not behind, according to a majority that excludes it | Current: vote |
| Not behind, but only a majority that includes it has answered for 15 s | Taken as current |
| Behind, or ZooKeeper cannot load it | Wait for a quorum of the others, rename the data to `zookeeper.old`, and copy the leader's |

## The case that cannot be decided

B and C restart, and A is absent. Either all three stopped together, or C stopped first, A and B went
on, and B was rolled back to the moment of C's stop. The disks of B and C are the same in both cases, so
no rule is both safe and available. As for file replicas, A counts as the one lost disk after
`coordinator.absent-member-timeout`. A very long timeout chooses safety.

The timeout at first covered more than that case: C stops, A and B go on, and B is rolled back to any later moment. B's disk then shows
that it was in a quorum with A after C had left, so B is the only witness of that time. Each member now stores the generations that
it knew when it last served, and such a B waits for A with no timeout. An empty machine in A's place ends the wait.
What remains is a rollback to between 1 s before and about 5 s after C's stop.

Waiting in every case was rejected again. It would stop the cluster after one destroyed machine and one restart.
File servers could bear witness, since their generations pass through ZooKeeper, but a coordinator would have to find and ask them before it votes. That was not built.

A new ensemble needs all its members once.

## A rollback within one generation

Generations miss a rollback of under a second, and corruption that makes the log look shorter. That could lose a write
with no timeout involved: A and B acknowledge it, B is rolled back, A confirms B's generation and stops, and B and C elect
a leader. `keepsARecordAcrossARollbackWithinOneGeneration` is that sequence.

A shorter generation only narrows the gap. So members now also exchange the ends of their logs, and a restarted member
supports only a leader whose log reaches as far as each peer's did (`LeaderApproval`). Ends are compared by epoch and then
by zxid, as the election does. By zxid alone, a member with an uncommitted tail would block the election's winner forever.

A file server needs no such change. A restarted replica never vouches for a length while the third one may still answer,
so the same rollback is harmless unless the third also counts as lost. Removing that timeout was rejected: one destroyed
machine plus one restart, both plain crashes, would stop the affected ranges until an operator replaced the machine.

## Evidence

| rule removed | test that fails |
| --- | --- |
| Comparing generations | `keepsARolledBackMemberFromVoting`, `neverMistakesTwoWipedMembersForANewEnsemble` |
| Waiting for the absent member | `waitsForTheOnlyMemberThatKnowsOfARollback` |
| Waiting beyond the timeout | `waitsPastTheTimeoutForTheOnlyMemberOfItsLastQuorum` |

The test with one wiped member passed without the comparison, because an empty disk also waits for
every peer. The test with two was added for that reason.

Three new processes formed an ensemble in 2.2 s and, on a loaded machine, 3.2 s, JVM start included.
