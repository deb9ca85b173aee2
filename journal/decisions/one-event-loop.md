# One event loop per process

## Problem

The server has to be fast on few cores, and its protocol logic has to run in a deterministic
simulation. Both depend on the threading model, which cannot be changed later.

## What was known

On the development machine, a wake-up of an idle core costs about 30 µs (a TCP ping-pong takes 16 µs on
one core and 74 to 82 µs across two). A pipelined Netty call costs 1.5 µs on the I/O thread, and a gRPC
call that is handed to a thread pool costs 45 µs. The budget for a whole durable row is 12 µs.

## Options

These were reasoned about, not built.

| option | for | against |
| --- | --- | --- |
| Handler pool, as in HBase | Blocking code is simple | At least two hand-offs per request; row locks and multi-version concurrency; no determinism |
| A virtual thread per request | Blocking code is simple | The same hand-offs and locks. Determinism needs a custom scheduler, which is not public API, and would then test other interleavings than production has |
| Several I/O loops and one writer thread | Scales with cores inside one process | A hand-off per write, and a memtable with concurrent readers |
| **One loop for sockets and state** | No hand-off, no lock; the simulation runs exactly the production interleavings | One process uses about one core in the foreground; nothing may block |

## Decision

One loop. A large machine runs several region servers.

The hard part is that a read may need a block from the file service. The storage engine does not wait:
it starts the load and throws `WouldBlockException`, and the request runs again from its routing. That
keeps the engine's iterators synchronous, and it removes a known class of bugs, in which a request is
admitted before a split and executed after it: no request holds a region across two tasks.

## Later

A region server now runs several such loops: see [shards.md](shards.md).
