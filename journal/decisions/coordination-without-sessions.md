# The coordination store without ZooKeeper's client

## Problem

A lost machine must cost at most 1 s, so coordinator writes must work again within about 400 ms. A paused leader took 1.2 s and more.
Three other costs came from [ZooKeeper's client protocol](coordination-reads-and-failover.md):

- A member closes all connections at each election, and accepts none without a quorum. Every attempt cost threads, a TLS handshake and a session transaction.
- A process on a silent follower waited for 200 ms or more.
- Each linearizable read needed a transaction, with an fsync on every member.

## Design

The store never used sessions, watches or ephemeral nodes. So processes now call the leading coordinator on its RPC port, and the leader submits writes directly to ZooKeeper's pipeline.

| part | rule |
| --- | --- |
| `LeaderLocator` | After about 100 ms without a response, a process calls every member. A member holds that call, and responds once it is elected. After 250 ms a follower relays it, for a process that cannot reach the leader |
| `ReadBarrier` | A read needs a quorum that reports the leader's epoch and tree digest. At any mismatch the leader commits an empty transaction, as every read did before |
| Detection | A follower leaves after 200 ms without a ping. Pings wait for no disk, so an fsync still has 1 s. A new quorum keeps 1 s for its first 3 s, which bounds the rate of false elections |
| Election | A new leader writes no snapshot. A log file ends after 4,096 records, because ZooKeeper scans the newest one before it votes |
| Handover | A leader completes its pending writes before it stops. It also resigns after 10 s on the active master's host, if all members follow it and none of them is on that host |

Sessions that connect only to the leader were rejected by reasoning: they keep the handshakes at each election, and the transaction for each read.
Lowering ZooKeeper's `syncLimit` was rejected because it also bounds the fsync.

## Measurements

Three coordinator processes and four clients shared two CPUs of a busy machine, without TLS or an AOT cache. Each client read and compare-and-set one record every 20 ms.
Each figure is the longest gap of any client in one trial, in ms. No read was stale. These are few trials, and no alternating series of three.

| fault | before, no other records | before, 30,000 | RPC, no other records | final, 30,000 |
| --- | --- | --- | --- | --- |
| Leader paused | 1,255; 1,169 | 1,412; 1,462 | 313; 260 | 383; 469 |
| Follower paused | 219 | 20; 1,018 | 17 | 18; 25 |
| Leader killed | 242 | 707; 530 | 128 | 416; 319 |
| Leader stopped by SIGTERM | 377 | 618; 472 | 177 | 165; 162 |
| All three killed and started | 3,238 | 4,510; 4,628 | 3,112 | 4,172; 6,347 |

A paused follower delayed only the clients that happened to use it. The column "RPC" has all but the short log files, and still a snapshot at a process's first election. Its parts were measured only together.
With 300,000 records, it gave 360 to 695 ms for a paused leader and 81 to 180 ms for a stopped one. With short log files those were 314 to 359 and 66 to 98 ms.
The start shows no gain: over half of it precedes the coordinator's first step, and most of the rest loads classes and records.

A fault run at low priority shared the CPUs with most trials of 30,000 records.
In 60 s with another program busy on each CPU for a quarter of the time, in bursts of up to 400 ms, no election occurred and the longest gap was 54 ms.
`fault-test` passed with seed 11 and its default faults on "RPC", and with seed 12 and the coordinators' disk faults on the final code.

**Without a quorum.** A cluster with TLS and its generator shared two CPUs, at 1,000 rows/s. Two coordinators were killed, and started 10 s later. One run each:

| | servers' cores before | during | slowest write |
| --- | --- | --- | --- |
| Sessions | 1.46 | 1.86 | 10.7 s |
| RPC | 1.54 | 1.54 | 1.0 s |

**At 240,000 rows/s** on 8 cores, one run each, the coordinators took 0.44 cores with sessions and 0.30 with RPC, and committed 200 and 119 transactions a second. The master took 0.14 in both.
That removes a third of the coordinators' cost, not most. A profile at 3,000 rows/s was flat, and a new idle cluster took 0.12 cores. A further gain needs fewer calls:

| caller | calls a second |
| --- | --- |
| Reads of file server records, catalog versions and halts | 148 |
| Increments of catalog versions | 84 |
| Listings and reads of file records | 58 |
| Writes of file records | 30 |
| Writes of file server records | 18 |
| Logs, splits, the master's record and the rest | 28 |

## Failures

- **Repeating votes every 100 ms instead of 400 ms stopped elections for good.** It was meant to shorten the start. Each vote restarts the receiver's final wait of 200 ms, so a member that lacked a vote kept the others from ever finishing. Thirteen tests and a fault run failed, and the change was dropped.
- A leader with a corrupt tree in an idle ensemble had been noticed only through the transaction of an expiring session. Each member now checks its digest every second.
- `purgesSnapshotsThatFillTheDisk` failed once. By reading the code, a member that restarts on a full disk cannot store its peers' responses, and no failed step triggers a purge. It now purges after 2 s in that phase.

## Untried

- A successor that is chosen before a planned stop, which would save the election.
- One transaction for the catalog versions of several file servers. `DigestPredictor` would have to support it.
- One connection per process. Each shard has its own to the leader, but no session or thread.
- Hundreds of servers, whose calls now all reach one event loop, and a growth to five members with TLS.
