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

**Tests.** Seven of the nine cases of `ReturnedDiskTest`, and all three of `EarlierDiskWaitTest`, failed before the fixes.
