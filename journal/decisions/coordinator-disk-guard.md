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
| Not behind, but only a majority that includes it has answered | Wait, unless that majority has pinned its quorum or an absent member is declared lost |
| Behind, or ZooKeeper cannot load it | Wait for a quorum of the others, rename the data to `zookeeper.old`, and copy the leader's |

A new ensemble needs all its members once.

## The case that cannot be decided

B and C restart, and A is absent. Either all three stopped together, or C stopped first, A and B went
on, and B was rolled back to the moment of C's stop. The disks of B and C are the same in both cases, so
no rule is both safe and available.

Version 0.1.0 chose availability: after 15 s, A counted as the one lost disk. That was a mistake. A slow machine is no lost disk,
so one rollback, which is inside the fault model, lost committed records: in a reproduction all 71 regions named deleted files, and
A's return restored nothing. Now B and C wait. `coordinator.absent-member-timeout` remains as an option that is off. Even with it, a
member whose disk shows that it last served with A alone waits for A.

## Evidence that avoids the wait

The old objection to waiting was that one destroyed machine and one later restart, both plain crashes, would stop the cluster. Each
candidate below was checked against a rollback of B to any earlier moment, with A absent.

| candidate | verdict |
| --- | --- |
| B's disk records a clean shutdown | Unsound. A backup that was taken after a clean shutdown has that record |
| C witnessed B's clean shutdown | Unsound if A's testimony counts too. B stops, restarts on A's testimony while C is paused, commits with A, and is rolled back to the shutdown. C's testimony is still true, and out of date |
| C never restarted, and was in the quorum when B stopped | Unsound. C cannot tell its own pause or partition from a stop of A and B, who may have elected a leader without it |
| C has seen A refuse connections | Unsound alone. A firewall refuses too, and A may have returned while C was paused |
| File servers testify, since their generations pass through ZooKeeper | Not built. A coordinator would have to find them before it votes, and they miss the last 2 s |
| B and C have both promised to form no quorum with A | Chosen |

The first four fail for one reason: an observation does not limit what A and B do afterwards. Only a promise does.

**The pin.** While exactly a minimal majority serves, each of its members stops leading and following the others, reads the last
zxid that it has logged or proposed, and stores both facts with the absent members' generations (`QuorumPin`). After a restart, equal pins
on all of that majority replace A's answer, and the leader must reach every pinned position and every pinned peer's log.

| B is rolled back to | result |
| --- | --- |
| Before its pin | B has no pin, and waits |
| A moment at which the pins held, and they still hold | C has logged all that was committed since the pins. B follows C |
| The same, but the pins were released since | B released its pin only after C had stored a newer generation of A. C's first response releases the restored pin, and B waits |
| Any moment, in its log only | A transaction after the pinned positions is on C. If one before them is on neither disk, no leader is approved |

A pin is released when two members of the majority have stored A's return, because one of the two may be rolled back. With five members,
that lets two of a pinned three admit the others.

**The cost.** If A returns while C is absent, A and B wait for C. Only one pair can be allowed to continue: were A and B allowed too,
B's rollback would revive the pair B and C. A stopped A needs C anyway, so a refused connection leads to a pin after two generations.
Safety never rests on that refusal. An A that is only paused or partitioned could have served with B, so it is excluded only after 60
generations. That number is a judgement: above the partitions that heal by themselves, and below the time until the next restart.

The wait remains when a member restarts before the pin is stored, as in a power loss after which one machine does not start.

## The declaration

`node declare-lost` calls the members directly, since there may be no quorum. Every reachable member first calls the absent one, and any
response rejects the declaration. A majority can never be declared lost.

The first design was a flag that lapses when A responds. It has two faults. A rollback revives the flag. And A's log may have diverged: if B
was rolled back after all, B and C reuse epochs and zxids that A holds with other contents. So a declaration instead raises A's known
generation to the next multiple of 2^32. That is durable and spreads as any generation does, it makes every disk of A old, and it lapses
when A has retired its data and passes that generation. Until then no member leads or follows A.

An independent review found that a rollback could still revive a declaration. With no pin stored yet, a returning A informed only B if C could
store no generation. A and B could then commit. After a rollback of B, both B and C counted A as lost, and would serve without it. A renewed disk now
starts ZooKeeper only when a majority that excludes it has stored the renewal. It needs that quorum anyway, to copy the data.

If B's disk is known to be old and A is declared lost, B would wait forever for a quorum of A and C. That is two faults, and C's log is the best
that remains, so B votes with an empty log and logs an error. An empty replacement alone does not have this effect.

## Moving a member

Members required equal `coordinators` lists, so a move with one restart at a time left no master for 53 s. Now two members accept lists that differ
in one third member's address. The old and the new process cannot both be admitted, because each needs responses from a majority that lists it.
ZooKeeper's `reconfig` would avoid the restarts, but it keeps the membership on the disks that this guard distrusts, and was not tried.

## A rollback within one generation

Generations miss a rollback of under a second, and corruption that makes the log look shorter. That could lose a write
with no timeout involved: A and B acknowledge it, B is rolled back, A confirms B's generation and stops, and B and C elect
a leader. `keepsARecordAcrossARollbackWithinOneDiskEpoch` is that sequence.

A shorter generation only narrows the gap. So members now also exchange the ends of their logs, and a restarted member
supports only a leader whose log reaches as far as each peer's did (`LeaderApproval`). Ends are compared by epoch and then
by zxid, as the election does. By zxid alone, a member with an uncommitted tail would block the election's winner forever.

## Tests and measurements

| rule removed | test that fails |
| --- | --- |
| Comparing generations | `keepsARolledBackMemberFromVoting`, `neverMistakesTwoWipedMembersForANewEnsemble` |
| Waiting for the absent member | `waitsForTheOnlyMemberThatKnowsOfARollback` |
| Waiting beyond the optional timeout | `waitsPastTheOptionalTimeoutForTheOnlyMemberOfItsLastQuorum` |
| The rules of the pin and the declaration | See `testing/mutants/pin-*` and `testing/mutants/lost-member-*` |

Two of those mutants survived at first. One removed a check that the own pin is not obsolete. The check was redundant, since a peer's
response releases such a pin, and it was deleted. The other accepted a pin on one member alone. Its test had restarted both members, so the one without a pin
waited anyway. The test now keeps that one running.

The test with one wiped member passed without the comparison, because an empty disk also waits for
every peer. The test with two was added for that reason.

Each scenario below ran once on a local cluster of 12 processes, on a busy machine. Times include the start of JVMs, also those of the commands.
Every run ended with the expected row count.

| scenario | result |
| --- | --- |
| Pause C, copy B's directory, flush, split and compact for 8 s, kill all, restore the copy, and start all but A | B and C still waited after 60 s. 6.9 s after A's start, a count of the table had succeeded, and B had retired its data |
| The same without the rollback, and A is declared lost after 60 s | A count had succeeded 8.2 s after the command's start |
| Pause A, and after the pin kill and restart B and C | Pinned after 62 s. A quorum 4.5 s after the restart. A rejoined when it was resumed |
| Move A to a new address | B and C were each ready 1.4 s after their start, or sooner. No command failed. The slowest `put` took 1.0 s against 0.5 s for the fastest, and the slowest flush 2.7 s |

Three new processes formed an ensemble in 2.2 s and, on a loaded machine, 3.2 s, JVM start included.

## Independent check

On three virtual machines, a model that had not written the fix paused C, copied B's directory, flushed and compacted under load for 20 s, cut all power, restored the copy,
and kept A away for 60 s. With 0.1.0, regions named deleted files and the table was unreadable. Commit `d7c8009` waited, and lost nothing.
[The file servers' entry](absent-replicas.md#independent-check) has the figures. Those runs did not aim at the pin or at five members, which were only reviewed.
The revived declaration was found by that review. Its test shows the premature vote, and does not go on to the loss.
