# An independent check of the new write path

The [shared journal](../decisions/shared-journal.md), [zstd](../decisions/codecs.md), [shards](../decisions/shards.md), [pooled buffers](../decisions/buffers.md), split guards and [deadlines](../decisions/overload.md)
replaced most of the write path. A model that wrote none of that code reviewed it, ran it under power losses, and wrote this entry.
It found no lost write and no wrong answer within the fault model, and one mistake in an upgrade that destroyed a cluster.

## Method

Four 5-core virtual machines ran `deploy/start-host` with three shards per region server; the upgrades used three with 4 cores. Another machine
ran `fault-test --seeds` beside `bench fleet --vehicles 20000`, with a new seed for each run. A power loss killed every process and dropped unsynced writes below the file system.

That power loss keeps direct writes, so runs 1 and 5 say little about a file server's syncs. The other runs removed `ExtendedOpenOption.DIRECT`
with `--patch-module`, which makes `LocalDisk` use the page cache. As a control, a build without `LocalDisk`'s sync did not serve again after one power loss.
It still tears no page, and any sync makes all renames durable. Only the simulation and `fault-test` cover those cases.

| run | commit | configuration | power losses of one, two, all machines | other faults |
| --- | --- | --- | --- | --- |
| 1 | `afec394` | Defaults | 2, 1, 4 | Three of the four within 24 s, during replays |
| 2 | `3dcc1c1` | A separate journal directory on the same disk, files of 1 MiB | 1, 1, 3 | 3 partitions, 2 pauses, 2 periods of slow disks, a deleted journal directory |
| 3 | `1c56f48` and the fix below | Journal files of 256 KiB, 96 MiB of memtables, which gave 12 spills | 15, 0, 8 | All 23 within 200 s |
| 4 | `2e746bb` | Defaults | 1, 1, 2 | |
| 5 | 0.1.0, then `afec394` | The client of 0.1.0. 12 references and 331 MB of memtables at the upgrade | 1, 0, 2 | |
| 6 | 0.1.0, then `2e746bb` | The client of 0.1.0. 2,628 references and 55 MB of memtables | 1, 0, 3 | One machine stayed on 0.1.0 for 30 s. Later, all ran 0.1.0 for 15 s |

A first attempt at run 6 was stopped without a verdict, because its upgrade came 3 s after the start of the load.

| run | rows/s | acknowledged operations in the history | its splits | their stall p99; maximum | audited fleet rows | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 40,000 | 128,840 | 1,092 | 0.4; 24 s | 14.0 million | none |
| 2 | 30,000 | 89,651 | 734 | 0.6; 16 s | 9.5 million | none |
| 3 | 20,000 | 55,258 | 455 | **12.2**; 19 s | 5.4 million | **`SPLIT_AVAILABILITY`** |
| 4 | 50,000 | 70,672 | 615 | 0.4; 17 s | 9.7 million | none |
| 5 | 20,000 | 86,644 | 599 | 0.8; 20 s | 5.5 million | none |
| 6 | 10,000 | 71,106 | 540 | 0.5; 29 s | 2.6 million | **8 of `ANOMALY`**: the machine on 0.1.0 rejected requests with `unsupported formatVersion=2` |

## The promises

| [promise](../../docs/reference/guarantees.md) | result |
| --- | --- |
| 1. Acknowledged writes are saved and seen. Rows are linearizable, a retry applies once, and a rejected write never does | Held in every history and audit |
| 2. One region per key, and no row missing, duplicated or out of order | Held |
| 3. A split is atomic, and settles within 30 s | Held at the end of each run, which is when `--seeds` measures it. In runs 1, 2 and 4, the last replay ended 9 to 15 s after a restart of all machines |
| 4. Split stall under 2 s at p99 | Missed in run 3, where over 1% of the splits met a power loss, as the guarantee's limit states. The fleet's probes had 0.5 to 1.4 s, but 12.8 s in run 3 and 2.1 s in run 6. `--seeds` does not know the faults, so it cannot list their splits separately |
| 5. No referenced file is deleted | Held |
| An empty disk is detected, and repair finishes | The deleted journal was detected, and no intact disk counted as old or damaged. Each run ended with no under-replicated file, and at most 20 garbage files |
| The data and the client of 0.1.0 keep working | Held |

These runs had no TLS, gateway, bulk writer or large row, and no corrupt, failed or full disk.

## Findings

**One start of 0.1.0 destroyed an upgraded cluster.** The changelog said that there is no downgrade, but nothing enforced it. The old file server
ignored the journal, passed as current, and reported every segment as empty, so the old master replayed 0 bytes of the metadata log. It also advanced
only the data directory's generation. Version 0.2.0 then counted all four disks as old, and had not served after 60 s. A clean stop made no difference.

A file server's record in ZooKeeper now has format version 2. Version 0.1.0 reads that record before it publishes or serves anything, and exits.
A new version of the identity file would also have stopped it, but the record also keeps old masters and region servers from the upgraded disks.
With the fix, both reproductions and run 6 lost nothing.

**The client rejects new batches after an outage.** In run 4, an outage of 18 s was followed by about 10,900 failures in 6 s, while the cluster took up to 237,000 rows a second.
The sampled ones were batches that the client rejected at once, with `cannot complete within its timeout`. Run 1 had no failure after an outage of 15 s. The likely cause is that
`SendQueue.isSaturated` estimates the drain rate from a send window that the outage has reduced. `OverloadTest` confirmed it: 15 of 1,100 batches failed after an outage of 18 s at a tenth of
the capacity. A batch is now rejected only if the queue's oldest call has really waited nearly as long as the limit, and none fails. Timeouts of up to 8 s behave as before.

A review of the journal, the buffer pools, the routing between shards, deadlines, split guards and replay spills found nothing else.
A journal directory that is absent at a start counts as a lost disk for good, as an absent data directory does, so the deployment page now requires its mount too.

## The fault test's expiry rules

Commit `5455578` lets the checker allow the expiry that a wrong majority of the clocks explains.

- Without a majority that is 100 days ahead, rows are compared exactly, as in 0.1.0, which had no age limit and no expiry check. After such a jump, older values
  of the family with three versions may be absent, or may follow the newer ones. The row's other three cells stay exact, so a lost put is still found.
- The check can fail. With a master that takes the highest clock instead of the median, `--faults minority-clock-jump` reported `EXPIRY`, and 89 of 131 probes lacked their live cell.
- With every jump raised to over 100 days, the real code passed, and the rules explained all 31 deviating probes of 360.
- The mutant `clock-known-hosts` **survived** 60 s of `minority-clock-jump`: the four file servers still respond, and form a correct majority. `ClockMajorityTest` is that mutant's test.
- After a forward jump of a majority, the probe's assigned timestamp stays ahead, so the rest of that run does not detect a timestamp that is behind.

## The repeat after the last fixes

Another model that wrote none of the code repeated the check on commit `e085593`, and wrote this section. Each test ran once, and none lost a write or gave a wrong answer.
Runs 7 and 8 used the method above for 200 s, with the page cache. Run 8 used the client of 0.1.0, and upgraded all machines together, with 858 references
and 70 MB of memtables. It later started 0.1.0 on all of them for 15 s, and every file server rejected the record's format version.

| run | seed | power losses of one, two, all machines | rows/s | acknowledged operations in the history | its splits | their stall p99; maximum | audited fleet rows | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 71843 | 1, 1, 2 | 50,000 | 55,668 | 501 | 0.5; 15 s | 11.0 million | none |
| 8 | 58217 | 1, 0, 3 | 10,000 | 98,111 | 706 | 0.3; 13 s | 2.7 million | none |

- The fleet's split probes had a p99 of 0.8 s in run 7, but **2.4 s** in run 8, above promise 4's 2 s. That is the slowest of 99 probed splits. Whether it met a power loss was not determined.
- Consecutive power losses of all machines stopped writes for about 30 s in run 7 and 33 s in run 8. With a timeout of 30 s, 5,001 and 3,467 fleet requests failed.
  Run 7 then needed another 30 s to clear its backlog. It also had a few failures while it caught up after the loss of two machines.
- Both runs ended with a passing `check` and no under-replicated file.

Two scenarios that lost data in 0.1.0 were then repeated with the command line, because the file servers' storage had changed since their fixes were checked.
These cases had no background load. A scan was compared with every key and value that `import` had acknowledged.

| case | method | result |
| --- | --- | --- |
| One wrong clock | Five machines held 10,000 flushed rows with `max-age=100d`. The clock of the active master's machine was 200 days ahead for 35 s. The other four region servers were paused for 30 s, and were declared dead. The table was compacted during the step and after it | `count` gave 10,000 during the step, and no row differed afterwards. A later write had the correct timestamp. The other machines' file servers still responded, so cluster time stayed confirmed |
| A rolled-back disk | Three machines held 10,000 rows. File server C and all coordinators were paused, and B's directory was copied. Another 16,000 rows were written in 9 s, and all machines lost power. B's copy was restored, and every process but file server A started | B did not detect its rollback. The cluster waited for all 3 minutes of A's absence: `count` failed, and `check`, `node list` and both masters' logs named A. About 2 s after A's start, a scan returned exactly the 26,000 rows. Repair had finished at the next `check`, 75 s later |

The repeat did not cover a rollback of a coordinator's disk, or a power loss with direct I/O.
