# A check of the template codec, forwarded appends and the group commit

These replaced code that can lose or corrupt a row: the [template codec](../decisions/template-codec.md), [forwarded appends](../decisions/forwarded-appends.md), the [coordinators' group commit](../decisions/coordinator-group-commit.md),
compressed follower copies, the priority of an opened region's backlog, and [skip scans and columnar aggregates](../decisions/dashboard-queries.md). A model that wrote none of that code read it, recorded histories
on real processes, and wrote this entry. It found no lost write and no wrong answer. The time bounds were **missed** on the shared machine, and `fault-test --replica` can fail without a fault.

## The promises

| promise | check | result |
| --- | --- | --- |
| 1, 2 and 5; linearizable rows; retries apply once; a rejected write never applies; expiry; range deletes; snapshots | The fault tests below | No violation |
| 3 and 4: the time bounds | The same | See the table |
| A value is returned byte for byte; a batch or bulk writer keeps a key's order; skip scans, counts and aggregates equal a scan | The model of values | No violation |
| A change appears once, in its key's order; a replica's row is a state of the source's | The model of values, and `--replica` | No violation |
| Each grouped write succeeds or fails by its own condition, and no read of the coordinators is stale | The history of the coordination store | No violation |

## Fault tests

The machine had 32 CPUs, and other work ran on it. "Shared" is 20 of them at a low priority, and "forwarding" is `--set file-service.append-forwarding=true`.

| seed and options | commit | CPUs, load average | faults | acknowledged | split p99, ms | longest settling, s | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9245, 190 s | `961956dc` | 12 of its own | 47 | 128,133 | 1,334 | 6 | None. The merge p99 of 3,544 ms is not judged for 239 merges |
| 8145, 9 min | `24d9e3ea` | Shared, 64 to 250 | 64 | 210,705 | **2,299** | **70** | Time bounds |
| 5101, 9 min | `bed521b3` | Shared, 70 to 180 | 45 | 127,044 | **3,937** | **48** | Time bounds |
| 5102, 9 min | `4b0cc814` | Shared, 27 to 70 | 145 | 401,644 | 588 | 10 | A merge p99 of **2,088 ms** over 615 merges |
| 43001, 4 min, `--replica`, forwarding | `961956dc` | Shared, 150 to 220 | 12 | 46,282 | 10,799 | **71** | The 30 s, and the comparison of the coordinators timed out |
| 43002, 6 min, `--replica`, forwarding | `bed521b3` | 2 shared with other work | 24 | 32,723 | 6,345 | **48** | The 30 s |
| 43002, 4 min, `--replica`, forwarding | `4b0cc814` | Shared, 50 to 70 | 43 | 154,741 | 1,137 | 14 | The comparison of the coordinators timed out |

A round has settled once one `check` sees no split in transition, while regions keep splitting by size. A `check` took a median of 0.13 s on the 12 CPUs, and up to 19 s under overload,
so a round had few samples. No `check` reported a split that had been in transition for 30 s.

Two of the three runs with `--replica` ended before their final audit, because the harness did not read three equal copies of the coordinators' records in 60 s. Overload was the first guess, and was wrong for the second run.
There, all three logs ended at the same transaction and digest, so nothing had diverged. But they showed about 50 writing transactions a second throughout that minute, after the clients had stopped: new files, log rolls and the metadata root.
The harness reads one record at a time, and needs an idle cluster. The replica's checkpoints and watermarks are the likely source, which was not confirmed. All four runs without a replica passed the comparison.

## The model of values

The fault test's values are too short for the template codec, and its table has no JSON. So four threads, each with an exact model of its keys, wrote batches with repeated keys and deletes.
The layout changed every 6 s: 8 to 300 fields of decimal, hexadecimal and Base64 text with fixed or varying widths, nested and duplicate names, escapes, exponents, 30-digit numbers, and a rare value of up to 3 MB.
One thread also wrote binary fields, flipped bits and truncated values. Between batches, each compared scans, skip scans, counts, aggregates and a counter with its model, while regions split and merged.
All rows were compared again before and after `table compact`. About every 15 s, a server was killed or paused.

| configuration | faults | writes | also compared |
| --- | --- | --- | --- |
| `region.log-shipping=false`, so every takeover replays the log | 11 | 2,268,400 | Every change of the stream |
| Followers and forwarding, with one kill of all region and file servers | 9 | 489,960 | |
| Followers on two shards, region server faults only | 6 | 179,400 | Every change of the stream |

The runs compared 2,246 skip scans and 620 aggregates. They did not count which codec each batch had. A fuzzer gave the same values to both compressors, and decoded into dirty arrays of the exact size:
59,150 inputs, of which 6,633 got the template codec, had no mismatch and no codec error.
The earlier checkers of versions, filters, rules and range deletes also ran for 150 s under kills and pauses, with 512-byte blocks and forwarding, and found no mismatch.

## The history of the coordination store

For 150 s, 48 workers raced on 12 registers with current, stale and future versions, and on locks that they created and deleted. The leader was killed, terminated or paused 10 times, and all coordinators were killed once.
The checker looked for two winners of a version, a lost or rejected value, a stale read, and a rejection whose condition held throughout. It found none in 164,948 reads, 164,936 updates and 55,449 lock attempts.
No test covered the rule that a predicted rejection waits for a commit. `GroupCommitterTest` now does, and fails with the mutant `group-rejection`.

## Earlier bugs and changed tests

Of 31 reproductions of earlier bugs in recovery, disks, coordination and metadata, 30 held. The other needs a coordinator that lags by 500 transactions, and its 1,000 concurrent writes now form a few.
With sequential writes it held too.

| changed test | verdict |
| --- | --- |
| `HistoryReadTest` | Stricter. Its 24 reads imply the removed bound, which would be 58 or 192. It reads 5.0 and 5.5% of the bytes, against a limit of 7.5%. The old version still passes |
| `ZxidRolloverTest` | As strict: the same writes, and over 4 epochs |
| `ColumnarFileTest` | As strict, and it also checks the size |
| `CompressionTest` | It covers the same three codecs |
| `RandomFaultTest` | It keeps its schedules, and adds forwarded ones. Its test of determinism now covers only a forwarded one |
| `GarbageInspector`, `request-statuses.txt`, `RequestSchedulerTest`, `LogFollowerTest` | No assertion is weaker |
| The mutant `coordinator-read-barrier` | Its test still fails with it |

## Not checked

Real power losses, and so fsync. A forwarder on a separate host, and its batching mode, which needs 10 logs. Replication between two clusters, erasure coding, TLS, the gateway, backups and upgrades.
