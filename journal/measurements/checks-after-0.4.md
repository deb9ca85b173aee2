# Independent checks of the fixes after 0.4.0

Models that wrote none of the fixes checked them on real processes, each for about 30 minutes. All shared one overloaded machine, so their durations mean little.
Each bug that they found has an entry in [bugs/](../README.md#bugs). The fixes of those bugs had a rerun of the tester's script, but no further tester.

## Rolling upgrade

`scripts/test-rolling-upgrade` ran from 0.4.0 at 1,000 rows/s for 7 minutes, shortly before the last fixes of partitions and of repair. It killed a region server of each build, upgraded, downgraded, and began the second upgrade.
No operation failed, and the audit of 447,171 rows found no violation. The load was too short for the overloaded machine, so the script ended with an error once the load had dropped its table. The steps after the second upgrade did not run.

## Not measured

- The main job's rate, and whether its files per region level off.
- The cost of the wall-clock reading in each request, of the full reread in each backup, and of the replica's new page window.
- In 3 of 8 runs of `fault-test recovery` with a killed region server, no region went to a follower. The longest stalls were 839 and 792 ms, against 408 and 490 ms for 0.4.0. The medians were equal within noise, and the cause is unknown.

## Untried leads

These come from reading the code. None was reproduced.

### Storage and loads

- A region server of 0.4.0 discards the summary of earlier loads first, so a load from before the end of a rolling upgrade can apply twice.
- A first `import --bulk --load-id` whose own retry follows an unknown outcome reports those rows as skipped.
- A change stream that is enabled between two regions of one load file leaves that file half applied.
- A split gives each spanning range delete the split key as a bound. Thousands of them with a key of 4 KiB can exceed a commit.
- If the second commit of a merge fails, the merge reports a failure although it has taken effect.
- An aggregate with 199,000 buckets and a long series prefix exceeds the message limit.

### Clocks


### Backups and replication

- A checksum record that arrives late from an ended job, together with a late deletion of `prune`, can remove a reused copy.
- A reader's lock that fails once protects nothing for the whole restore. `prune` misses a restore that starts during its wait for a dead reader.
- A copy of a cluster resumes an unfinished job with the same id, and takes the original's lock for its own.
- A backup to a directory does not sync the parent of the cluster's file directory.
- `createTable` and `cloneSnapshot` can repeat after 512 drops within one call.
- A promotion between interleaved retention versions of a merged region is not refused if the source runs 0.4.0, or at the second replica of a chain.
- A family that is added and dropped again while a replica is cut off is never adopted. A promotion during the catch-up can then lack the cells that were moved into it.
- A replica that keeps dropped families beside new ones can exceed 256 families, which the next replica of a chain rejects.

### Masters and the file service

- `node check-stop` tests the coordinators' RPC ports, so it misses a firewall that blocks only their quorum ports.
- While one master runs 0.4.0, the two may rewrite the list of nodes once a second each.
- A process that outlives a restore of the coordinators has passed the restart check already.
- The restart check passes on any status of a file server of 0.4.0, and skips a server that the old copy lists as declared lost.
- Repair does not fall back to moving shards while a planned change of code keeps failing.

### Clients and the gateway

- A Kafka transformation such as `Cast` to a string hides a changed number from the sink. The sink also rejects a real `-1` beside an unmapped `18446744073709551615`.
- A change reader can refuse a valid token if it and one region server both have the schema from before a master's restart.
- Under a byte limit, a large get delays small ones, and a steady stream of small loads may starve a large one.
- A change stream sends no heartbeat through the gateway while it waits for memory or a limit.
- A client with any right can hold the gateway's memory pools over many connections.

## Leads that were no bugs

- `check` does verify change files: `ClusterCheckTest.reportsChangeFileWithoutIntactReplica` passes on the unchanged code for them.
