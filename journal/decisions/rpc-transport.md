# The transport: one loop, one buffer per connection, no timer per call

## Problem

Every row crosses the transport at least four times: once to the region server and once to each log
replica. A raw Netty echo costs a server 1.5 µs per pipelined call on this machine, and unary gRPC
10 to 47 µs. The goal was a typed call with timeouts and errors near the raw figure.

## Design

- Frames are encoded into one pooled buffer per connection, which is flushed once per loop turn.
- A frame within one socket read is decoded in place. Netty's `ByteToMessageDecoder` was not used:
  its buffer grows in 4 MiB steps, so the copying for a 160 MiB frame is quadratic. Ours grows
  fourfold, and only as bytes arrive.
- Deadlines are checked on a 25 ms tick that runs only while one is pending. The clock advances by
  at most 50 ms per tick, so a pause of the caller cannot time out a response that is already queued.
  Without that cap, `discountsAPauseOfTheCallersLoop` fails. The cost: on a loop whose turns exceed
  50 ms, timeouts stretch.
- A timeout after 500 ms of silence retires a connection. Closing it would also fail slow calls with
  long timeouts, so it only stops taking new calls. Pings were rejected: they add traffic, and they
  would reorder calls after a peer's pause in which no call failed.
- A handler's `CONNECTION_REFUSED` is sent as `UNAVAILABLE`. Relayed unchanged, it would tell the
  caller that the handler's own process is dead.

## Measurements

Two runtimes in one JVM over loopback, a protobuf request and an 18-byte response, closed loop, 1.5 s
after warm-up. Cells are CPU µs per call on the server's loop, for two runs. The 32-core machine had
other load (load average 6 to 14), so differences below about 40% mean nothing.

| variant | 500 B, 256 in flight | 500 B, 32 | 500 B, 1 | 44 KB, 32 |
| --- | --- | --- | --- | --- |
| chosen: encode in place, Netty's adaptive allocator | 0.61, 0.89 | 2.05, 2.85 | 54, 22 | 18.9, 24.9 |
| Netty's pooled allocator | 0.91, 0.81 | 2.24, 2.85 | 48, 57 | 18.3, 19.5 |
| encode through `toByteArray` | 0.82, 0.93 | 2.90, 3.51 | 57, 62 | 25.9, 24.0 |

The client's loop costs 0.9 to 1.1 µs at 256 in flight. Encoding in place shows most there for 44 KB:
23 and 26 µs against 34 and 31. The allocators do not differ at these sizes (but see log-speed.md). The cost per call
falls with depth, so at 32 in flight it is mostly the fixed cost of a loop turn, and the 1.5 µs target
is met only at greater depth.

5,000 idle connections took 2.0 KB of heap each, the test's own client socket included.

## A wrong guess

At first the clock stood still whenever no call was pending. A caller with rare, short calls would
then have needed many of them to reach the connect timeout or the silence bound. Idle time now counts.
