# Growing the ensemble, and learning its addresses

## Problem

A cluster that began with three coordinators could never have five. After a coordinator moved, every other process needed a restart.

## Growth

The danger is a quorum of two empty members and one that lags. The guards already handle an empty disk of a known member: it does not vote until it has copied from a quorum of the others.
So a member that starts with a longer list records the added members with disk epoch 1, which makes their empty disks old. A quorum of five then takes all three original members,
and its leader has every record. Members with lists of different lengths reject each other, as before. There is no new command, message or format.

That quorum cannot form if an original disk is lost meanwhile. A member therefore accepts the list of three again, unless it knows that an added member was admitted.
An added member publishes its admission to three peers before it starts ZooKeeper, so at least two original members refuse from then on, and the third has no quorum.
Growth is refused while a member is declared lost, because a declaration lets empty members vote.

These options were rejected by reasoning:

| option | reason |
| --- | --- |
| A tool that copies one stopped member's directory | The operator must find the member with the longest log, and a wrong choice loses records |
| ZooKeeper's dynamic reconfiguration | The disk epochs, pins and incarnations would all need a joint configuration |
| Treat the added members as new disks | They vote with an empty snapshot |

One guess was wrong: that the three original members serve with the list of five before the added ones run. A restart needs responses from three of four peers, so the manual starts the added members first.

## Addresses

A member already answers a read of `/zookeeper` with its own list. Every other process reads it every 5 s, and overlays it on its setting `coordinators`.
The read uses a session that has verified the cluster id and the deployment id, so a copy at a known address teaches it nothing.
Reading only when a session opens was rejected: during a move the members' lists differ, and an idle process could keep the older one.
The configuration record was rejected as the source, because it would be a second list that an operator must keep equal to the members' own.

## Trial

One run followed the manual on real processes with TLS, under `bench fleet --rate 1000` for 110 s. No read or write failed, and the audit found no violation. Eight requested splits failed.
The 16 JVMs saturated their four CPUs: the restarts left no quorum for about 70 s, and all five members were ready after 99 s. The logs had many aborted TLS handshakes in that time, which deserves a run with enough CPUs.
After the load, one original member moved and the other two stopped. The ten other processes, none restarted, then used only addresses that their files lacked: a table creation, a grant, a count and `check` succeeded.

## Independent check

A model that had written none of this code read it, and tried declarations of loss during a growth on coordinators in one JVM.

**Two quorums.** One original member had the list of five, and the other two still served with the list of three. They rejected its calls, so they counted as absent, and both could be declared lost.
The added members then voted without data, and the second quorum lacked a committed record. It takes two wrong declarations, through a process with the list of five.
A member now responds to the probe before a declaration if the two lists differ only in length (`EnsembleGrowthTest#declaresNoMemberLostThatRunsWithShorterList`).
Treating every rejection as a response would have prevented the declaration of a member whose address another cluster has taken.

**Two quorums again.** Two original members that are stopped or cut off when they are declared lost never learn of it while they keep the list of three, and still formed a quorum.
Two rules now hold until an added member is admitted:

- `declare-lost` refuses a second original member (`#refusesDeclarationOfSecondOriginalMemberDuringGrowth`).
- No member votes without data while two of its original peers are declared lost (`#formsNoSecondQuorumAfterDeclarationsOfTwoOriginalMembers`).
  The refusal alone is not enough: two concurrent commands, or commands on two sides of a partition, both pass the validation.

A vote without data also waits until all remaining peers have stored the declaration. Otherwise, by reasoning, one of them could stop just before, return to the list of three, and serve with the declared member.
Refusing every declaration during a growth was rejected: one declaration is safe, and completes a growth during which a disk is lost.

## Untried

- Shrinking from five members to three.
- Storing the learned list, for a process that restarts when no address in its file is right.
