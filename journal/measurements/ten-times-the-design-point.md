# Ten times the design point

`regionstore bench control-plane --catalog --duration 40s` has 2,000 shards, 400,000 regions, 6 million files and 20,000 splits an hour. Five clients list all regions continuously.
Masters, coordinators, file servers and the catalog are real, and the files are empty. The 500 region servers are light: they share one JVM and speak the real protocol, but have no logs or rows.
This is one run of commit `6437709c`, with 20 CPUs for the cluster and 12 for the light servers. The host withheld 65 CPU seconds.

| measure | target | measured |
| --- | --- | --- |
| The offline time of a split without a fault, p99 of 198 | 50 ms | **196 ms**, for an unknown cause |
| The same in the minute after a handover; a master's kill; a coordinator's kill | | 39; 41; 30 ms |
| The longest commit in a handover; after a master's kill | 2 s | 0.65 s; 1.24 s |
| The master's event loop is busy | 30% | **62%**, mostly with [sockets and commits](../decisions/control-plane-at-scale.md) |
| A listing of all regions | | 1.7 s |
| A restarted standby is ready; a killed coordinator has rejoined | | 51 s; 79 s |

At this size, give each master 11 GB of heap. Give each coordinator 5 GB of heap, and disk space for five snapshots of 1.1 GB.
