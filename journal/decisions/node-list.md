# Listing processes, and declaring one lost

## Problem

No timeout counts an absent file server or coordinator as lost, so a cluster can wait indefinitely. The operator must see whom it
waits for, and end the wait. That is needed exactly when the usual path is missing: a wait for a coordinator leaves ZooKeeper without a
quorum, and a wait for the seal of the metadata log leaves no master active. Every administrative call went to the active master. Nothing
recorded standby masters, gateways or dead region servers.

## Where liveness comes from

Only the last option was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| The active master's failure detector | It does not exist during the wait, and sees only region servers |
| Ephemeral ZooKeeper nodes | They need a quorum, and the coordination store has no sessions by design |
| A registry in ZooKeeper, and a probe of each process per request | After a restart without a quorum, nobody knows an address to probe. A gateway has no RPC port. Each `check` would call 600 servers to collect their waits |
| Heartbeats from every process to every coordinator, kept in memory | Chosen. Every process but a gateway has those addresses in its configuration, and a seed forwards a gateway's. A query costs three calls at any cluster size |

A heartbeat carries the readiness and the awaited names. It is sent once a second, and at once after a change. Both masters copy new names and
the moment of each death into one ZooKeeper record, which is written only when something changes. The cost at 600 servers, 600 small calls a
second per coordinator, was not measured.

Two details follow from heartbeats:

- A process that was just killed still has one for 3 s. `declare-lost` therefore waits until it expires, and refuses only when a later one arrives.
- A coordinator that has just started has heard from nobody. For its first 3 s, a missing heartbeat proves nothing.

Without a quorum, only a coordinator can be declared lost. Holding another declaration in memory until the quorum returns would report
success for something that is neither stored nor checked against the known names.

## `check`

`check --timeout 8s` once ran for two minutes without a quorum. A long call renews its deadline while an attempt is outstanding, so that a
compaction may take an hour. A master without ZooKeeper fails each attempt after 5 s, and the next attempt renewed the deadline again.
`AdminTest#checkTimesOutWhileMasterKeepsFailingSlowly` reproduced that. A series of such failures now ends one operation timeout after its first.

`check` also asks any seed for the waits: after the master's response, or after 5 s without one. Asking at once would
turn the brief waits of every normal start into violations.

## Rights without a quorum

The grants are in ZooKeeper. With TLS, a restarted cluster that waits for a coordinator would have refused the administrator, and also
Prometheus, so the alert could not fire. The first version told the operator to use a server's credential, which fixed neither. Now each coordinator keeps
a copy of the grants in a file. A copy can be stale, so only the grants that all of a majority's copies share count, and only for the
node commands and the metrics.

## Measurements

Real processes on one shared 32-core machine with a load average near 95. The third process of a role was killed, rows were written 8 s later, all
processes were killed, and all but the first of that role were started. `check` ran after 20 s, 30 s (with TLS) and 50 s, one run each. Times include the start of each command's JVM.

| absent | `check` names it after | from the start of `declare-lost` to a completed `count` and `put` |
| --- | --- | --- |
| A file server | 6.3, 6.7, 6.2 s | 2.7, 4.3, 5.7 s |
| A coordinator | 6.9, 7.2, 7.9 s | 11.8, 13.3, 7.4 s |
| One of each, declared in turn | 8.1, 6.3, 6.1 s | 7.6, 6.9, 5.5 s |

Every run kept its rows. Why the coordinator alone took longer than both was not examined. `LostNodeTest` repeats the scenario without a time limit.
