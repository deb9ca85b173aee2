# A check of the manual by a new reader

A model that had not seen the project followed the manual at commit 8bc65f14, on one busy machine. Each step ran once.
It read the source of the split, the failover and the documented limits before it ran the guides, but only after it had explained `architecture.md` in its own words.

## What it followed

No documented example failed, and no product bug was found.

| page | what ran |
| --- | --- |
| README | `make demo`, with 186,674 audited rows and no violation, and `make dist` |
| Getting started, import and export, queries, snapshots, change streams, rate limits, clocks | Their shell examples, on a local cluster |
| Java client | Its snippets and those of the queries, against the tarball's shaded jar |
| Deployment, security | The tarball outside the checkout, as three hosts on loopback addresses with TLS. Grants, a revocation, and the replacement of the authorities |
| Backups | Create, prune, verify and restore, with a directory and with SeaweedFS 4.18. The table restored from S3 had an equal export |
| Operations | A rolling restart beside 26 increments, which all applied once. Adding and removing servers, replacing a disk, growing to five coordinators, and moving one |
| Kafka, Spark | Both sink configurations, dead letters, the Java snippet and the Parquet jobs. The platforms ran from their Maven jars, without their launch scripts |

Not run: an upgrade between releases, replication, the gateway and its SQL, the HBase migration, systemd, `deploy/start-host`, `cluster start --secure`, the Maven dependency, and the rare recoveries.

## Where the manual misled it

Its explanation of the split and the failover agreed with `Splitter` and `ServerRecovery`. For expiry, it compared only the vote on cluster time with the code.

| statement | fact |
| --- | --- |
| Followers are "other region servers" | They are on other hosts, if the cluster has several |
| A host that is down "keeps its vote" | It gives no reading, and only counts toward the size of a majority |
| In an overload, a request waits for a quarter to a half of its timeout | The wait is between 0.25 and 3 s. A queue gets half of its shard's share, not of the process's |
| On a full disk, reads of unsynced rows wait | They are rejected retryably. The levels also count the reserve file as free |
| Scenarios hold "the fleet's load" | They have 100,000 vehicles, not 400,000. Heavy work runs at 25% load, and the overload with timeouts of 1 s |
| Restart the active master last | `node list` does not say which one that is. A metric does |
| The deployment's readiness check | With TLS, it needs `https` |
| Renewing a certificate | It needs `--directory` outside a local cluster. Replacing the authorities renews nothing |

The full-disk levels, the other overload limits, the erasure codes with their 32 s delay, and the fleet's and workloads' parameters matched the code's constants.
The erasure-coding measurements were not repeated.
