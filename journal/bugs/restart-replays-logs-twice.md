# After a restart of the cluster, two servers replay each log

`RecoveryTest.givesEachLogToOneServerAfterWholeClusterRestart` failed after an unrelated change had shifted its simulated timing. It was not run on real processes.

All three region servers had registered again, but only one predecessor was declared dead: a process that is registering answers a heartbeat for any id as joining. The master took that for a single failure, and then spread each of the other two logs over two servers. That costs only replay time.

An owner that has not responded now counts as failed for this choice once a later incarnation has registered at its address. The cost is one more pass over the servers per round, not measured.
