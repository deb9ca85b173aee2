# The independent checks before release 0.2.0

A model that had written none of the code listed the promises, recorded what clients sent and received while machines failed under load, and checked
that history against each promise. The [eight runs](write-path-check.md), of which a second such model ran the last two on commit `e085593`, covered the file servers' journal, shards and the upgrade from 0.1.0.
Their 54 power losses, 656,000 acknowledged operations and 60 million audited rows showed no lost write and no wrong result. On that commit, no row was lost to a master's clock
that was 200 days ahead, or to a rolled-back file server beside an absent one.

The run with 23 power losses in 200 s **missed** promise 4, with a p99 of 12 s. So did the fleet workload's split probes in two upgrade runs, with 2.1 and 2.4 s.

[Eight further runs](merge-and-snapshot-check.md) with merges, four of them also with snapshots and range deletes, showed no lost write and no wrong result under 907 faults.
Three **missed** promise 4, with a p99 of up to 2.4 s for splits and 3.6 s for merges.

Until then, only version 0.1 had had [such checks with TLS and gateways](independent-checks.md), and [soaks of an hour](soaks.md).
