# Apply a write at once, and hold back the responses

## Problem

A write must not be visible before it is durable. The usual order is: log, wait for the fsync, apply
to the memtable. It leaves a set of entries that are logged but not applied, and every other part has
to account for it: a flush must keep its redo point below them, a split must drain them, a duplicate
check must search them, and an increment must either read them or hold a row lock through the fsync,
which limits a hot counter to one update per sync.

## Decision

The write enters the memtable and the log buffer in one task of the event loop. Visibility is enforced
on the way out: each memtable entry carries its LSN, a read records the highest LSN that it consulted,
and its response waits until the log is durable through that LSN.

## Why the invariants hold

- DURABLE: no response that depends on an entry leaves before that entry is durable. A conditional
  write logs its own result after the entries that it read, and the log is durable in prefixes.
- An entry that never becomes durable: the log fails only by being fenced, and then every held response
  fails and the memtables are discarded with the incarnation.
- A flush waits until its last LSN is durable before it writes, so files hold only durable entries.
- Step 4 of the split has nothing to drain. The daughters inherit the memtables and the redo
  points, and the held responses leave when the log is durable, whichever region exists by then.

## Cost

A read of a row that was written within the last sync waits for that sync.
