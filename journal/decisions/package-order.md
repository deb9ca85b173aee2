# Ordered packages

`master`, `region` and `client` were flat packages of 103, 82 and 105 classes, and one package held 81 fault tests. The embedded ZooKeeper server shared a module
with ZooKeeper's client, so every server module compiled against it. The division had to precede the work on failover and speed, which changes the same files in parallel.

## Method

A script moved 411 files in one commit. It attributed the whole project with the compiler's tree API, and made a declaration public only if another package uses it.
That applied to 1,250 declarations, about 45 of them only for tests. Of the mutant patches, two needed more than new paths. The script was rehearsed on copies,
so the main branch accepted no other change for only 3 minutes.

| option | result |
| --- | --- |
| Make every non-private member public | Not tried. It would hide which members form a package's interface |
| Widen what the compiler reports, repeatedly | Not tried. A build of all modules takes a minute, and each would reveal one more layer of errors |
| Attribute once, and widen exactly | Chosen. The first version missed a functional interface that callers implement only by a lambda |

## What did not fit the order

| dependency | resolution |
| --- | --- |
| `ServerMonitor` used a constant of `TakeoverPriorities`, and `MutationSnapshot` one of `ClientContext` | The constants moved down |
| `ProcessBudgets` uses `ReplayBudget` | Both are in `region.core` |
| `TableRouter` owned the coalescers of gets and scans | They moved to the new `TableReader`, the counterpart of `TableWriter` |
| Backups called back into `DefaultAsyncAdmin` | They use the interface `MasterCaller` |
| `TableAdmin` needs undo snapshots, and a restore needs `TableAdmin` | `UndoSnapshots` is in `master.table`, and `SnapshotWriter` in `master.store` |

`PackageOrderTest` fails on a dependency against the order, and on a package that is missing from its lists.

## The client's API

The API's value types, such as `Scan` and `RowMutation`, hold the state that the internals encode. Java has no access level for that, and the client must work without a module path.
So 38 members became public with the annotation `@InternalApi`. An accessor class in the API package would have kept them out of code completion, at the cost of one forwarding method each.
The API package and `client.internal` still depend on each other, because `RegionStoreClient.connect` creates the implementation.

## Left to do

- `master.membership` has 25 classes and `region.core` 33. `ServerMonitor` still has six jobs, and `ServerSession` has no explicit states.
- The five byte budgets, and the matches on error text, are unchanged. `server/region` has no fixture of its own.
- The tests of ZooKeeper's client are in `server/coordinator`, because they need a running ensemble.
