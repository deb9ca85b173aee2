# Backups as cluster jobs

## Problem

Every byte passed through one client, so a restore of 125 TB extrapolated to 5 days, and an interruption started it again. Each incremental backup reread all reused files.
Nothing removed old backups, and there was no object storage.

## Decisions

None of the rejected options was built.

| question | chosen | rejected |
| --- | --- | --- |
| Where a job runs | One `BackupJob` with two hosts: the client for a directory, the master for object storage. Only `FileTransfers` touches content | A region server as the coordinator: it would need an election and fencing of its own, and its pauses delay requests |
| What the master stores | The job, and each second the results of finished tasks. Every step is idempotent, so a new term starts from the first | Stored phases: each adds crash cases. Only the chosen backup number and the start of the commit proved necessary |
| The manifest | Version 1, streamed. Protobuf messages concatenate, so a job holds one batch of region records, and an estimated 750 bytes per file | A partitioned manifest: a second format, which 0.3.0's client could not share a directory with |
| A copy's name, without a rename | A random id, and an empty object whose name has the CRC32C and a hash of the ETag | The CRC32C in the name: each large file would be read twice. A fixed name: a deposed master's delayed deletion could remove a later upload |
| The stored checksum | The ETag from the listing, so one request covers 500 files | `HeadObject` with a full-object CRC32C: a request per file, and a newer part of the API. ETags in the manifest: an interrupted backup has none |
| Which files are reread | Those whose id, modulo the period, equals the backup's number | By time: it needs a clock and a state per file |
| Exclusion | The master rejects conflicting jobs. Across clusters, a lease object with conditional writes | The master alone: a standby cluster that prunes would delete a running backup's files |
| Rights | `admin` on all tables | `admin` on the table: its holder could restore another table's backup under its own table's name |
| Credentials | One named source, and a required endpoint | The SDK's default chains: a missing variable would make each server call the instance metadata service |
| The SDK | Its blocking client on 16 threads, without its Netty client. The server's jar grew from 58 to 70 MB | The asynchronous client, which brings event loops of its own |

Pruning deletes manifests, then checksum records, then copies, and renews its lease before each phase. A backup reuses no uploaded copy without a record.
So a paused pruning cannot delete what a later backup uses.

## Rates

The [manual](../measurements/interface-throughput.md#backups) has the table. The machine's load average was 44 to 147 on 32 vCPUs. Times are from the master's log.
By the medians, 8 servers reach 86% of linear for a backup and 93% for a restore. With the command's start-up, that is 80% and 84%.
The slowest backup of each size was the first, in which the servers loaded the SDK. Without a limit, such first runs took 33 s for a backup and 23 s for a restore, and are not in the table.

Without a limit, the 4 vCPUs carried the servers and the store. `curl` alone, with 16 connections and no checksums, put 1 GiB in 6.0 to 7.7 s and got it in 2.6 to 3.2 s.
So a backup reached about 69% of the store's rate, below the target of 80%. A restore, which also writes three replicas, reached 36%. The disk's own limit was not measured.

**A restore overflowed the file servers.** At first, each region server restored 4 files with 4 appends in flight. With 8 servers and no limit, restores repeated 95, 39, 17 and 17 tasks for 96 files,
because the queues for store files exceeded 48 MiB. All of them succeeded, in 8.1 to 10.1 s, so only the log showed it. The same overflow would drop the replicas of flushes.
Jobs now restore 2 files per file server, and each append waits for the previous one. Seven restores then repeated no task and dropped no replica, at the same speed.
The two changes were not measured separately. The table's restores with 2 and 4 servers precede them.

**Beside live traffic, the machine was too busy for a result.** `bench fleet --rate 10000 --vehicles 3000 --duration 15s --no-splits` ran alternately without and with a backup at 24 MiB/s.
Its write p99 was 164, 77 and 63 ms without, and 183, 156 and 331 ms with it. The target of 50 ms at 80,000 rows a second is untested, and so is the default rate.

## Incremental backups

A day was 4 s, with 4 flushes of 1 MB. The table had 16 regions, a series prefix, `max-age=400s` and `storage.max-file-size=8MiB`, and held 390 MB.
Over days 101 to 140, a daily backup copied 2.2% and reread 1.9% on average. The sum ranged from 1.5% to 7.4%, and exceeded the target of 5% on 12 days:
all 16 regions were equal, and merged their files on the same days. A reread period of 30 would have given 5.5% on average, so the default was 50, until [that proved unsafe](../bugs/backup-reuses-object-that-is-corrupt-under-its-etag.md).

## Limits and leads

- Only SeaweedFS was tested, over HTTP and with a credentials file. AWS itself, HTTPS, and the sources `environment`, `instance-profile` and `container` never ran.
- A master can pause between its last renewal and the manifest's upload. That [lost files](../bugs/late-manifest-lacks-pruned-files.md), and is fixed.
- A failover repeats the files in progress. The new master could adopt the running attempts.
- The files of a restore's failed attempts take space until the job ends.
- A restore writes only 2 files per file server. A file server with many disks may need more. A limit that adapts to rejections would cover that.
- The transfer threads have normal priority. The low priority of compactions may protect requests, but the lease's renewal would need its own thread.
- A server uploads one part of a file at a time, and the master ignores which host has a replica.
