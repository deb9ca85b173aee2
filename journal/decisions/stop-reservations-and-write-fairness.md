# Stop reservations, fair write memory in gateways, and pruning during a restore

These were three known issues without a test. All were found by reading, and none was measured on a loaded cluster.

## Two stop checks at once

`node check-stop` only read heartbeats, so two operators could each be told to stop a file server.

| option | result |
| --- | --- |
| A lock that the command holds | The command exits before the stop |
| A reservation that expires by wall clock | Checks run on any master or region server, so it would compare two clocks |
| Count a reserved node as unready | Allows any number of region servers at once, which the check for draining servers otherwise prevents |
| **One reservation per role, aged by the holder's heartbeats** | Chosen. It needs one read and one compare-and-set, and no clock |

The reservation ends when the holder's heartbeat expires or shows another start, and otherwise after 30 heartbeats. From then on the ordinary check sees the stopped process.
The cost: a check that no stop follows refuses its peers for 30 s. The record needs no feature level, because earlier servers never read it.
`StopCheckerTest` runs two checks at once for each of four roles.

## One client fills a gateway's write memory

Reads already had spare memory for connections that hold little. Writes had one pool and one queue.

The transport's rule, that a connection may hold as much as it leaves free, would halve the backlog that a single client can keep during a failover.
So the pool of write calls has grown by 1/256 of the heap, which only connections with at most 1/2048 of the heap in other writes may use. Their large requests have a higher threshold too, and waiting writes are parsed round-robin by connection.
`CallMemoryTest` fills the pools with requests of 100 bytes, 100 kB and 1 MB, and then admits a write of another connection.

The unit is the connection, so a client that spreads its backlog over very many connections can still fill the spare part.

## Pruning a backup during its restore

Not changed. A restore needs only read access to its location, such as a read-only mount or another account's bucket, so it cannot leave a lock there.
The restore fails and creates no table, and the operator has asked for that backup's removal. It is now a limit.
