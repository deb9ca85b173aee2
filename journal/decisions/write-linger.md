# Small writes that linger in the client

## Problem

At 80,000 single-row writes a second, the servers took 54 µs a row. Half of a region server's event loop was in `epoll_wait` (20%), `recv` (15%) and `send` (12%).
Two thirds of `recv` was the TCP acknowledgement that the kernel sends for small segments. The server then holds those rows for its next group commit, at least 1 ms after the last one.

At 200,000 a second the same code took only 25 µs a row. The likely cause is that busier clients put more rows into each turn's request.

## Decision

While a table has three unanswered writes at a server, its next request of under 4 KiB leaves no sooner than 0.5 ms after the last one, and takes the rows that arrive until then.
A single writer and a batch of 4 KiB or more never start such a wait.

| single rows/s, clients | figure | without | with |
| --- | --- | --- | --- |
| 80,000, 4; one run on a shared machine, and the second also has zstd and the [pooled buffers](buffers.md) | Server µs a row; write p50, ms | 54; 2.5 | 44; 2.5 |
| 80,000, 8; three runs, [with the pooled buffers](buffers.md) | The same, medians | 73; 2.7 | 76; 2.9 |
| 200,000, 8; the same runs | The same | 23.5; 5.4 | 21.3; 5.4 |

The gain depends on the rate of one connection: there is none at 3,300 rows/s. A fleet of many slow clients gains nothing, and pays nothing.

Closed loops of 16 and 128 writes showed no loss, but those runs took 3 s each on a cluster that was still warming up, and could hide a small one.
An interval of 1 ms was not tried.
