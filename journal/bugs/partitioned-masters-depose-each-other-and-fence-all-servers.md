# Partitioned masters depose each other, never resign, or fence every server

**Found by** an independent model tester, on real processes with firewall rules that stayed in place.

**How it showed.** One cause had six forms.

| lasting fault | effect |
| --- | --- |
| The region servers refuse the active master's connections | It fenced each of them, and each new incarnation, and kept its term. No region served |
| A standby that is cut off from the region servers takes over | After 10 s it fenced all as "not joined", and then did not resign for the connected master |
| A standby is cut off from the active master and the region servers | The masters deposed each other at doubling intervals, with outages of 7 s, 23 s and over 30 s |
| The masters refuse each other's connections | 241 terms in 60 s, none of which lasted long enough to recover a dead server |
| No region server can call the active master | It kept its term, because its heartbeats worked. No new owner could commit |
| The masters are partitioned for 135 s, and the active one dies | The standby's timeout had doubled to 64 s, and regions were offline for 56 s |

**Cause.** Each master took its own failed calls for the failure of the callee. The thresholds against the consequences each covered one case: a master resigned if all servers were unresponsive, but its fences removed those servers from the count, and a standby's backoff covered silence but no refusal.
The simulation had no refusing links, and no partition above 8 s.

**Fix.** No master acts on its own failed calls alone.

- A standby that cannot call the leader probes it through two records in the coordinators (`WatchRelay`). A region server's confirmation is a shortcut, but only just after a direct response, so it cannot recur.
- Both masters count the region servers that they can call and be called by (`ConnectivitySurvey`). A standby with over twice the leader's count takes over.
- A verdict applies only while some region server responds (`FenceGate`), and a refusal needs a witness. Otherwise the server is unreachable: it keeps its incarnation, and `status` and `check` count its regions as offline.

The resignation for unresponsive servers is deleted, with its set of timed-out addresses and its extension during a start. The doubled timeout stays for masters that their own activation overloads, but a partition no longer raises it, and it ends at 8 s.

**Rejected.**

- Letting the region servers relay the probes, or vote on the leader. A standby that reaches none of them could not tell a dead leader from its own partition, and servers of 0.4.0 lack the call. Every master that can hold a term reaches the coordinators, and the survey uses a call that 0.4.0 serves.
- A lease that the leader renews in the coordinators. It writes while nothing is wrong.

**A mistake on the way.** After a restart of all processes, the first region server got two thirds of the regions. Its peers were only unreachable and not yet dead, so the takeover did not wait for them. It now counts both.

**Cost.** A kill needs a round trip to a witness and one to the file servers more before the fence.

A standby without a witness waits 1.5 s for a refusing leader, which it replaced at once before. With every region server down, a change of a schema or of rights waits for up to 10 s.

**Remains.**

- A master of 0.4.0 keeps its faults. As a standby it deposes a leader that it cannot call, so terms still change in a mixed cluster.
- A leader that reaches at least half of the region servers fences the others, and so does one that reaches any of them if no standby is better.
- A change of a schema or of rights makes a master that has been cut off for 10 s fence every server, because it cannot return otherwise.
- The masters compare only the servers that have registered. A new cluster whose first master no region server can call does not start.

**The minute without a master.** One earlier fault test on a saturated machine had no active master for 60 s, and its logs are lost. Masters that take each other for dead under overload doubled their timeout to 64 s, as in the last form above, so killing the leader then explains it. That is a guess.

**Tests.** `LastingPartitionTest` draws a lasting matrix of working, dropping and refusing links, per direction of connection, and has each form as a case. Without the fix, 22 of its 24 seeds failed.
Three older tests asserted or used the deleted behaviour, and changed: two in which a partition between the masters caused a failover, and one in which lost heartbeats did.
