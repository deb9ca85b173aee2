# Backup and restore

This is the first design, in which the client moves all bytes. [Backups as cluster jobs](backup-jobs.md) extends it.

## Problem

The only backup was `export`, and the only restore `import`. Both handle every row as text, and an import passes each through the log, a flush and compactions:
1.4 million rows of 1 KB took 13.9 s before any of those flushes and compactions were awaited. Neither is incremental, and an export is no snapshot.

## Decisions

None of the rejected options was built.

| question | chosen | rejected |
| --- | --- | --- |
| Who touches the directory | The client | Servers: they would scale, but need a shared mount, and would write to a path that a client names |
| Who serves the bytes | Any region server, in chunks of 1 MiB | File servers: they know no tables, so they cannot check rights. The master: its event loop also sends the heartbeats |
| How a client names a file | By snapshot, region index and file index | By file id: the server would need an index from ids to tables, and a packed file holds several tables |
| The unit of a backup | A store file | A physical file: it would copy other tables' rows |
| The identity of a stored file | Cluster id, file id and offset | A hash of the content: the cluster stores none, so each backup would read everything |
| The state of an interrupted backup | File names: a file gets its name, with its checksum, once it is synced | A progress file, which is a second format with crash cases of its own |
| The state of a restore | A snapshot that is loaded and then cloned | A session in the master's memory: a failover would end a restore of many hours. Worse, a failover during the table's creation removes the regions written so far, and so deletes files that a retry would reference |
| Cleanup after a killed command | A lease on the snapshot | Cleanup by the next backup: there may be none, and the snapshot holds every file that compactions replace |

Loading a snapshot needed no new kind of metadata row. The clone supplies the commit point, the retry by request id, and the handling of range tombstones and maximum timestamps.
A restore's files have a creator id that no server has. That one id lets the master reject any other file, and lets the orphan sweep find those of a failed restore.

A store file's index holds offsets in its physical file. So a restore puts each store file at its old offset, and fills the gaps with zeros. The restored table therefore takes
at most the space of the physical files that the original referenced, until compactions rewrite them. Rewriting the indexes would have put the storage engine into the client.

An incremental backup trusts a stored file only if the newest manifest lists it, its size is right, and it was modified before that manifest. It reads any other again, and
replaces it if the checksum is wrong. Corruption that leaves the modification time unchanged is found only by `backup verify`. That was [a mistake](../bugs/incremental-backup-reuses-corrupt-file.md).

## Rates

A whole local cluster and the command on one virtual machine with 8 cores and one disk. The table has 1,065 MiB in 8 files. The guest's page cache was dropped before each run.
Times include about 0.8 s for the JVM's start.

| operation | three runs, s | MiB/s |
| --- | --- | --- |
| The disk's limit: `dd` of each file to three synced copies, all in parallel | 2.33, 2.42, 2.36 | 439 to 458 |
| `backup restore`, with three replicas | 3.84, 3.75, 4.06 | 262 to 284, or 58% to 65% of the limit |
| `backup create` without a rate limit | 4.21, 3.27, 2.95 | 253 to 361 |
| `backup verify` | 1.73, 1.17, 1.70 | 615 to 909 |

Single runs: a second backup after one `put` copied 313 bytes in 1.3 s. A table of 8,192 regions with one 2 KiB file each took 6.1 s to back up, 1.8 s to back up again, and 3.5 s to restore.
Nothing larger was measured. One client carries all bytes, so at 1 GB/s a first backup of 300 TB would take three and a half days.

A restore during which a region server, a master and a file server were killed finished, and its export equalled the original's. A killed backup and a killed restore left no snapshot and no garbage.

## Beside live traffic

`bench fleet --vehicles 10000 --rate 20000` for 15 s on the same machine, beside backups at the default 200 MiB/s. The first four rows ran alternately.

| beside the load | write p99, ms | read p99, ms |
| --- | --- | --- |
| Nothing | 14, 8, 7 | 5, 4, 3 |
| A backup to the cluster's disk, with one sync per file | 349, 248, 285 | 235, 136, 165 |
| A backup to tmpfs | 22, 10, 24 | 11, 6, 10 |
| **A backup to the cluster's disk, with a sync per MiB** | 12, 16, 14 | 6, 9, 8 |
| One restore from tmpfs, without a rate limit | 68, 45, 33 | 42, 17, 14 |

The first version assumed that the rate limit protects the load. But it paces only the writes to the page cache: eight files ended together, and their syncs put 1 GiB in front of the log.
A sync per MiB removed that, at no measurable cost without a rate limit: 2.40, 2.13 and 2.61 s against 2.70, 2.31 and 2.27 s.

A restore has no default limit, because someone usually waits for it. Beside a load that matters, pass `--max-rate`.

## Tests

Two versions of the test of gaps in a packed file passed without the zero fill, as its mutant showed. The test now packs four regions and compacts two.
