# Sealing beside an absent replica

## Problem

An append is acknowledged by replicas A and B while C lags. Everything stops, B's disk is restored from a copy, and A stays away.
B and C now agree on a short length. Disk generations expose the rollback only if one was published after the copy, and none is
while ZooKeeper is unavailable, although logs go on then.

Release 0.1.0 counted A as lost after 15 s, and documented the loss as an exception. That turned one disk fault and one slow machine into
permanent loss: the seal is final, so A's return restored nothing, and `check` passed. Each log also ran its own timeout, one after another.

No rule on B's and C's responses can help. They are the same if B is intact and A's machine is destroyed.

## Decision

Wait, name the server, and let the operator declare it lost. The timeout stays as a switch. It is now measured per server and not
per file, and starts again if the server publishes a generation.

The three rules of 0.1.0 became one count in `SealDecision`: a length is safe if at most one replica can have acknowledged more.
`SealDecisionTest` enumerates a model with one faulty disk, and checks that no decision is too short, and that only an absent server prevents one.

## Evidence that avoids the wait

Evidence must hold if a disk returns to *any* earlier moment, or loses a page. So it lives in the catalog, as a replica's `final_length`.
Recovery uses it only if the prefix that it has found is at least as long. A disk fault can shorten that prefix, which disables the evidence
and never falsifies it.

| source | why it bounds the replica's part in acknowledgements |
| --- | --- |
| The writer drops a replica, and records its own durable length | It counts only the remaining replicas afterwards, for appends and for new barriers. Every later acknowledged byte is on both of those, and one disk fault leaves one of them |
| The writer closes without sealing, and records that length for all replicas | It acknowledges nothing afterwards. This ends a wait when a paused or partitioned writer returns |
| A file server shuts down, and records each segment's length from memory | It first rejects all calls and completes the commits in progress. Only the incarnation that created a replica can append to it, so later crashes change nothing |

The first is the important one. With three file servers, a log keeps a segment whose third server has died, since no better set exists.
Without the record, any later power loss would wait for a server that had long been irrelevant.
Each record is one read and one write in ZooKeeper, after a fault or at a shutdown. No append waits for it.

| rejected | why |
| --- | --- |
| A clean-shutdown flag, on the disk or with a last generation in ZooKeeper | This was the first design. A last generation does exclude every harmful rollback, but a corrupt last page still looks like a torn write, so the length is needed. A flag also says nothing for an absent server |
| The same kernel boot id as before the restart | A directory can be restored while only the process is down |
| Agreement of B and C, even if C has not restarted | C may lag to exactly B's old length. That is the scenario above |
| The writer publishes its length periodically | That is a lower bound, and the seal needs an upper one |
| The writer publishes its length before each acknowledgement, or waits for three replicas | It puts ZooKeeper, or the slowest disk, on the path of every write |

What remains is a failure of the writer and two file servers within the time in which the writer would have recorded one of them, or while ZooKeeper is
unavailable, after which one of the two stays away.

## A declared server that returns

The first idea was to treat its disk as old. That adds no safety: a file has one writer, so every replica is a prefix of the same bytes, and readers stop
at the sealed length. It would also destroy something. If another disk of the set was wiped, the file cannot be sealed, and the returning disk is
the only way to save it. So a running server clears the declaration with its next generation, and the usual generation check judges its disk.

A declaration does not override a second known loss. Sealing on one replica of three would lose writes without a trace.

## Measurements

One run each, on a local cluster with three file servers, on a busy shared machine. 5,000 rows were written before the fault and 5,000 during it. Then all processes were
killed, and all but A were started. The times include the start of the JVMs and of `regionstore count`.

| scenario | without A | end of the wait |
| --- | --- | --- |
| Coordinators and C paused, B restored from a copy, timeout of 15 s | Served after 22 s, with **5,000 rows lost** | A's return restored nothing |
| The same with the default | Waited for all 76 s | 10,000 rows, 4.4 s after A's start |
| No rollback, A replaced by an empty server | Waited for all 71 s | 10,000 rows, 9.6 s after its start |
| No rollback, A declared lost | Waited for all 76 s | 10,000 rows, 2.2 s after the start of `node declare-lost`, and again after A had returned with its disk |
| A killed 2 s before the second 5,000 rows | 10,000 rows after 17 s | No wait |

These runs showed the warning, with its advice to declare a server lost, for a server that was merely starting. It now appears after 5 s.

## Independent check

A model that had not written the fix ran it on three virtual machines, with [an audited load](cluster-time.md#independent-check) and power losses that drop unsynced writes.
For a rollback, it paused C and the coordinators, copied B's directory, wrote for 8 s, cut all power, restored the copy, and kept A away for 60 s.
Each case ran once. Recovery counts from the action that ends the wait until every region has acknowledged a write.

| case | commit | acknowledged so far | missing or wrong | recovery |
| --- | --- | --- | --- | --- |
| Rollback of a file server | 0.1.0 | 79,498 | 8,165 | |
| The same | `d7c8009` | 52,383 | 0 | 3.0 s |
| [Rollback of a coordinator](coordinator-disk-guard.md#independent-check) | `d7c8009` | 123,057 | 0 | 3.9 s |
| No rollback. Machine A drops all packets, and its coordinator and file server are declared lost | `d7c8009` | 175,413 | 0 | 12.8 s, of which the two commands took 9.7 s |
| A then returns with its old disks | `d7c8009` | 219,922 | 0 | No stall over 3 s |
| Both of B's disks are rolled back, and machine A is absent | `688f9be` | 80,484 | 0 | 4.9 s |
| No rollback. A returns with empty disks | `688f9be` | 121,304 | 0 | 4.5 s |

In both single rollbacks, `check`, `node list`, the log and the waiting process's readiness named A. `check` took 7 s. Processes that only depend on a waiting one do not name A.
A review of the final lengths and of repair found no loss: repair's timeout adds replicas, and unlists one only after three others have confirmed their copies.
