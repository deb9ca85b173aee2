# Linearizable reads and failover on ZooKeeper

[A later design](coordination-without-sessions.md) replaced the sessions, and the transaction before each read.

## Reads

The usual recipe is `sync()` and then a read. In ZooKeeper 3.9.6, `Leader.processSync` answers at once
when no proposal is outstanding, and consults no follower. A deposed leader therefore serves a stale
read until it notices its loss. Each read now follows a transaction that only checks the root, which a
quorum must commit. It costs an fsync, so the reads of one loop turn share it.

The first test, a write followed by reads through each member, still passed with the barrier removed.
`commitsABarrierThroughTheQuorumBeforeEachRead` checks the mechanism instead. No test isolates a leader.

## Failover

ZooKeeper's client sleeps up to 1 s before a reconnect, and waits two thirds of the session timeout on
a silent member. The store has no ephemeral nodes or watches, so it discards a session at its first
failure and opens one on the next member.

Three coordinator processes, six clients that each read and compare-and-set one record every 5 ms,
three trials per row. Cells are the worst client's longest gap in each trial, in seconds.

| fault | ZooKeeper's own reconnect, measured earlier | 1 s timeout, raised after repeated timeouts | chosen |
| --- | --- | --- | --- |
| leader killed | 0.4 to 2.8 | 0.57, 0.76, 0.63 | 0.87, 0.68, 0.71 |
| leader paused | 1.5 to 7.5 | 2.36, 3.37, 2.06 | 1.87, 1.92, 1.89 |
| follower killed | not measured | 0.18, 0.02, 0.22 | 0.18, 0.22, 0.21 |

The middle design could not tell a paused leader, which silences every member, from a slow ensemble,
and raised its timeout when it should not have. In the chosen one, connecting gets 0.5 s, and a
session's timeout is 1 s or three times what it took to open. Its run had a load average of up to 32.
A paused follower showed no gap above 0.1 s, evidently because no client was on it; a client that is
waits for the 1 s timeout. None of the 40,719 reads in the two runs was stale.

## A false alarm, and what it turned up

One restarted follower logged a digest mismatch. The transaction log showed that its digest was that
of the state two transactions later: it was replaying over a fuzzy snapshot, which is harmless.

It recurred in most fault runs. A snapshot file ends with the zxid up to which it is fuzzy, and ZooKeeper
compares no digest before that. A snapshot that a leader sends (`ZKDatabase.serializeSnapshot`) lacks that
mark, and our first precaution below makes such snapshots the usual way to catch up. `SnapshotAwareTreeTest`
reproduces the mismatch on ZooKeeper's own class. Our tree now starts comparing at the first match, so a
logged mismatch means a real divergence. In a fault run, two rejoining followers matched after 2 and 25 transactions.

Reading the synchronization code and its bug reports did find three risks. None was reproduced here.

| risk | precaution |
| --- | --- |
| A leader serves a follower from log files that have a gap (ZOOKEEPER-2846) | A follower beyond the in-memory log gets a snapshot |
| An interrupted truncation leaves memory ahead of the disk (ZOOKEEPER-5094) | The member reloads from disk |
| The snapshot after a truncation is the only copy of some transactions, and is not synced | Every snapshot is synced |

A comparison with `QuorumPeerMain.runFromConfig`, field by field, found two differing defaults: multi-address
mode, which we now turn off, and the upgrade of local sessions, which are off. The constructor calls
`initialize()`. Two more gaps turned up, neither of them reproduced:

| gap | precaution |
| --- | --- |
| The epoch files are renamed, and a log file is created, with no sync of the directory | It is synced |
| An exception from `makeFollower` ends the main thread. `QuorumPeerMain` then exits, but we would have stayed up without a vote | The member is restarted |

With these precautions, the same trials gave 1.30, 0.66 and 0.65 s for a killed leader and 1.98, 1.93 and
1.87 s for a paused one, and no stale read in 16,498.

## The rollover of the zxid

Each read uses one of the 2^32 transaction ids of an epoch, so at 1,000 a second the counter ends after 50 days. The leader then resigns, and the next epoch starts at 0.
With ZooKeeper's `testingonly.initialZxid`, every epoch had 1,000 ids left during `bench fleet --rate 3000 --vehicles 4000 --duration 60s`, on 4 CPUs that another cluster shared.
The logs show four rollovers. No read, write or split failed, the audit found no violation, the longest split stall was 174 ms, and no coordinator exited or replaced its data.
ZooKeeper logs each as a "Severe unrecoverable error". No code changed. `ZxidRolloverTest` repeats this with 16 writers and a restart.
