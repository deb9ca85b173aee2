# A test of backup jobs and connectors

The test followed the manual, with local clusters of separate processes, SeaweedFS 4.18, a Kafka broker with two standalone workers, and a local Spark session.
Restored tables were compared with their sources by `export`. Each scenario ran once, unless a count is given. Bulk load does not exist yet.

## What held

| scenario | result |
| --- | --- |
| An S3 backup of 148 MiB, started during an import with splits, with kills of its client, a region server, both masters, a file server and the store. Then a restore in another cluster, with kills of a region server, both masters and a file server | 225,624 rows. The 145,624 that preceded the backup were compared, and are equal |
| A stop of the cluster during a restore, and a rolling restart during a backup | Equal |
| A directory backup with kills of both masters and a region server, and a compaction | Equal |
| Both masters paused during a backup, while another cluster took the lock and pruned 21 of its files | The job copied them again. Equal |
| A backup of 0.3.0, from its directory and from a copy in a bucket | Equal |
| `prune` beside a backup, also one of 0.3.0 in a directory, and `create` beside another cluster's | Rejected |
| One deleted and one overwritten object | `restore`, `prune` and `verify` failed. The next `create` repaired both backups |
| Cancellation of a backup, an empty table, and a restored cluster that continues in the same location | As documented |
| A sibling or parent prefix, `..`, and a URL with a credential | Rejected |
| 29 Spark filters, compared with Spark's own evaluation | Equal |

## What was fixed

| defect | evidence | fix |
| --- | --- | --- |
| A Kafka task stopped consuming for good, in the state `RUNNING` | See below | `open` resumes its partitions |
| A key rotation failed a restore, which then starts over | The credentials file was empty for 2 s | A job that has reached the store retries `PERMISSION_DENIED`. A missing permission to write or delete therefore fails a job only after about 10 minutes, and the command prints the cause meanwhile |
| A secret appeared in a server's log | The SDK's warning quoted the line `aws_secret_access_key: SECRET=` | The SDK's logger is off |
| A credentials file with a byte order mark was rejected | | The mark is skipped |
| The error for a missing object named a key that never existed | It had the form for directories | The key comes from the checksum record |
| An empty `LOCATION` meant the working directory | Exit status 0 | Rejected |
| The command printed `Retrying` for a corrupt file | | Only retryable failures are recorded |
| Spark read an absent cell as 0 in a `NOT NULL` column | An average of 2.25, expected 3.375 | Such a cell is null |
| With an inferred schema, a filter on a value hid a column that the sample lacked | Without the filter, the query failed as documented | It fails in both cases |
| `layout=cells` wrote milliseconds that were cast to `TIMESTAMP` as seconds | `layout=columns` rejected them | Both reject them |

To stall the sink, kill the region servers until both tasks pause, kill and restart one worker, and start the region servers while the group waits for the dead member.
The surviving task drains its buffer while it has no assignment, so it resumes nothing, and Connect pauses the reassigned partitions again.
Two runs stopped at 22,017 and 21,121 of 41,000 rows. A run without the worker's kill, and two with the fix, stored all rows. No offset was audited.

## Open

- `prune` of a directory removed the files of an older backup that a restore was reading, and that restore failed. The manual states this limit.
  A shared lock would protect readers, but a restore must also work from a read-only location.
- After the rejected downloads of a key rotation, a restore reported `16 files of restores are open` and retried. A task that fails to read leaves its file open until the idle timeout of 20 s.
  Abandoning the file at the failure would end that delay.
- Not tried: AWS itself, versioned buckets, credential sources other than a file, TLS, and Kafka's cooperative and new consumer protocols.
