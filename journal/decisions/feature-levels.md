# Feature levels and rolling restarts

## Problem

Every upgrade up to 0.4.0 stopped the cluster and had no way back, because a release wrote its newest formats from its first start.
The rolling restart was a list of manual steps, and nothing told an operator whether the next process could stop.

## Decision

One record, `/configuration`, has the feature level. Writers of a new format check it, and readers never do.
A master, region server or file server stores its supported level in `/releases/NAME` before its first other access to the coordination store.

A finalization writes a proposal into the record, reads the releases, and commits by compare-and-set on the proposal's version.
A process writes its release, reads the record, and withdraws a proposal that it does not support. Each side writes before it reads, so one sees the other.
A crash leaves at most a proposal, which enables nothing. `UpgradeTest` starts an old process at 40 offsets into a finalization.

0.3.0 has no levels. It is refused by the three checks that already separated it from 0.2.0, each with the next version.

## Options

These were compared by reasoning and arithmetic, not by measurement.

| question | rejected option | reason |
| --- | --- | --- |
| Who is known? | Only the senders of heartbeats | A process that has read the old level and is then paused or cut off is missing |
| | A field in `/nodes`, or a map in the level's record | The first start of 600 servers would be 600 conflicting writes of one record |
| How is the race closed? | Each starting process raises the record's version | A crash between its two writes means that every start must do so, with the same conflicts |
| How does a level spread? | Every process polls the record | A read is a ZooKeeper transaction here, so that is 600 transactions a second for a value that changes twice a year |
| | The master's heartbeats | They reach only region servers |
| | Servers trust the response to their node heartbeat | That call has no cluster id. A coordinator of another cluster at a reused address could raise the level. So the response only triggers a read |
| Do coordinators register? | Yes, through a session | A coordinator must vote before it can read, so a registration excludes nothing. It reads its own tree, and must run during a finalization |

## The check before a stop

A heartbeat stays listed for 3 s, and a script asks about the next process at once. A check of `node list` would therefore allow a second coordinator
to stop while the first is down. `node check-stop` reads the heartbeats twice, 1.5 s apart, and counts only the nodes whose sequence number has risen.

## Trials

Each ran once, from the tarball, with TLS and `bench fleet`. All processes and the load shared 4 CPUs of a busy machine, so the latencies say little about a real cluster.

| trial | load | result |
| --- | --- | --- |
| A local cluster of 0.3.0 was upgraded. Under load: finalization, changes of settings, new authorities, and `cluster restart --rolling`, which took 161 s for 13 processes and outlasted the load | 5,000 rows/s for 170 s | No failed request and no violation. The slowest write took 4.2 s |
| Three hosts of `deploy/start-host` behind a TCP forwarder. A copy of the build with an empty level 3 replaced each process through `node check-stop`, with one downgrade, one kill and the finalization | 2,000 rows/s for 270 s | No failed request and no violation. The slowest write took 4.7 s. Afterwards the old build exited with the cause in each of the five roles |

## Untried

- A lease that makes concurrent checks exclusive, and a check for a whole failure domain. At 2 s a process, the checks alone take 20 minutes for 600 servers.
- `/releases` keeps a record for each name until `node declare-lost`. A scheduler that never reuses names needs a way to declare many at once.
- An upgrade between two releases that differ in a real format, as a standing test.
