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

**Mistakes on the way.** A later fix made every new term wait for its map to reach all servers, which counted as a change of a schema, so a master that was cut off fenced them all again. That wait now forces no fence.
After a restart of all processes, the first region server got two thirds of the regions. Its peers were only unreachable and not yet dead, so the takeover did not wait for them. It now counts both.

**Cost.** A kill needs a round trip to a witness and one to the file servers more before the fence. `fault-test recovery --rate 2000 --trials 4` ran twice per build, alternately, on 4 CPUs of a busy machine. The new build had other changes too.

| stall in ms, of each run | 0.4.0, median | new, median | 0.4.0, longest | new, longest |
| --- | --- | --- | --- | --- |
| A region server is killed | 371, 380 | 326, 429 | 408, 490 | 839, 792 |
| The master is killed during a split | 323, 336 | 361, 353 | 461, 614 | 531, 475 |

The medians differ by less than the trials do. In both long stalls, the fence followed the verdict within 35 ms, but no region went to a follower, so all were replayed. That happened in 3 of 8 trials, and in none of the 6 trials of 0.4.0 whose logs were read. Its cause was not found.
On real processes, a leader's death after 135 s of partition between the masters cost 3.2 s, and the scripts of the other five forms showed no outage of 1.5 s.

A standby without a witness waits 1.5 s for a refusing leader, which it replaced at once before. With every region server down, a change of a schema or of rights waits for up to 10 s.

**Remains.**

- A master of 0.4.0 keeps its faults. As a standby it deposes a leader that it cannot call, so terms still change in a mixed cluster: 14 in 42 s between masters that refused each other, without an outage.
- A leader that reaches at least half of the region servers fences the others, and so does one that reaches any of them if no standby is better.
- A change of a schema or of rights made a master that had been cut off for 10 s fence every server, [until a later fix](schema-change-on-cut-off-master-fences-all-servers.md).
- The masters compared only the servers that had registered, [until a later fix](master-keeps-term-beside-unregistered-server.md).

**The minute without a master.** One earlier fault test on a saturated machine had no active master for 60 s, and its logs are lost. Masters that take each other for dead under overload doubled their timeout to 64 s, as in the last form above, so killing the leader then explains it. That is a guess.

**Tests.** `LastingPartitionTest` draws a lasting matrix of working, dropping and refusing links, per direction of connection, and has each form as a case. Without the fix, 22 of its 24 seeds failed.
Three older tests asserted or used the deleted behaviour, and changed: two in which a partition between the masters caused a failover, and one in which lost heartbeats did.
