# File servers returned from their mount points to old disks unchecked

An independent model tester restarted file servers in turn on empty mount points, which repair filled. It then mounted the real disks, and started the servers together.
They acknowledged writes. After a crash, the live logs had segments on both sets of directories, and a scan returned 0 of 4,000 rows.

| effect | cause | fix |
| --- | --- | --- |
| The joint return was accepted | `Registration` checked only the disks to which the present directories belong, and not the last disk, which the start supersedes | `PartialLossCheck` covers that disk. A refused return restores the server's record |
| With no open segment, any number of empty directories was accepted (shown in a simulation) | Only open segments counted. A running writer seals its segment when its servers stop | Sealed segments count for both kinds of start, unless the other server runs and has been refilled |
| `check` timed out, and the master named no server | `AwaitedServers` recorded only absent servers, and `check` skipped ready ones | A heartbeat also lists the running servers whose earlier disks are awaited |
| Three open segments kept `under_replicated_files` at 3 | They were the log of a master that never became active. Its deletion sealed them first, which two lost disks prevent | The deletion proceeds once all replicas are fenced |

**Wrong guess.** The tester attributed those segments to a region server.

**Rejected.** Counting every other disk of the name would refuse ordinary restarts. An active master stays ready during a wait for earlier disks, because that wait may never end.

**Cost.** A start on an earlier disk reads the catalog. Two servers that return together can both be refused once, even if the third has all data.
The replacement of a second disk before the first is refilled needs `node declare-lost` more often. The heartbeat has one more field.

**What remains.** A replaced machine that starts while its replacement is down takes the name back. It looks like the original after a wrong start elsewhere, so it is admitted as one old disk, and a second is refused.
The check ignores store files, whose locations repair does not update, and starts on rolled-back copies of a disk.
Each such start is one rolled-back disk of the fault model, so only a second disk fault before the repair has an effect. No run of these cases gave a wrong answer:

| case | run on | result |
| --- | --- | --- |
| The replaced machine returns while its replacement is killed or partitioned | Simulation, and real processes for the kill | All rows. The replacement does not start beside it |
| The same, and a second disk is lost before the repair | Real processes | The cluster waited. All rows, once the replacement and then an empty second server had started |
| Two or three servers of a store file return to earlier disks | Simulation | Two: all rows. Three: the scan failed, `check` named them, and their last disks gave all rows |
| Two servers start on older copies | Simulation | After a crash the scan failed. Their last disks gave all rows |
| Three start on older copies, and take writes | Both | After a crash no master became active, and `check` named the three. In the simulation, only one could return to its last disk: the logs needed both sets |

A refusal of such starts was not added. It would keep the servers down after a power loss of disks that ignore fsync, also for the ranges that have lost nothing.

**Tests.** Seven of the nine cases of `ReturnedDiskTest`, and all three of `EarlierDiskWaitTest`, failed before the fixes.
