# After a cluster had shrunk, reads failed without a coordinator quorum

An independent model tester decommissioned two of eight file servers, and killed two coordinators 45 s after the drain. Every get of a file that had not been read since then failed.

**Cause.** A region server reloaded only the records that were due for conversion to shards. It kept the record with the old shards, which the master had removed at once.

**Fix.** Every 30 s, a region server also reloads the records that list a server which is decommissioning or not operational, and 256 others in rotation. The shards of a replaced layout stay for 32 s, as replaced replicas do.

**Cost.** Two more batched reads of the coordinators every 30 s for each shard of a region server, and up to 16 more while file servers leave. Neither was measured. A change of layout needs its space for 32 s longer.

A server that had missed the change, or had more than 2,048 changing records, still needed the coordinators until [a later fix](reads-fail-without-a-current-record.md).

**Tests.** `ShrunkClusterTest#readsWithoutCoordinatorsAtAnyTimeAfterDrain` and `#reloadsRecordWhoseServersGiveNoSignOfItsChange`.
