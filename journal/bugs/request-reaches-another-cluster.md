# A client reads and overwrites a table of another cluster

An independent model tester found it. A client stayed open while its cluster was rebuilt at the same addresses, or while a removed region server joined
another cluster. It then read a row of another table, and its acknowledged put overwrote that row.

## Cause

A request had only a table id, a schema version and family ids, which counted from 1 in every cluster. No connection checked the cluster id.
A master also registered a region server of another cluster, which a new test showed.

## Fix

- A connection states the cluster id of its later requests in a control frame. `ClusterTransport` adds the id to calls, and rejects another one with
  `UNAVAILABLE` before a handler runs. The id belongs to the call, so clients of two clusters can share one transport.
- `ClusterBinding` reads the id before a master or region server first uses the coordination store. Clients keep the id of their first response.
- A new table id is at least the cluster time in microseconds. So the cached id of a released client gets `STALE_SCHEMA` in another cluster.

A server that has had no quorum since its start has no id. It accepts calls, because `declare-lost` must work then, and it hosts nothing.
A client sends a declaration to such a server only if it is a seed.

## Cost

Clients and gateways need a restart after a rebuild. Each master and shard reads one more record at its start. Five test classes had assumed the table id 1.

## What remains

Released clients still confuse tables of equal names, and tables that earlier versions created. Each event loop of a gateway has its own client, so one
that has served no call yet joins a rebuilt cluster. A copy of a cluster's directories has the same id.

## Tests

`ClusterIdentityTest`, and `CallOptionsTest#rejectsOnlyCallsForAnotherClusterOnSharedConnection`.
