# Draining a backlog

## Problem

After a failover of 7cceb033, the backlog was a quarter to a half of the stall. The causes were found in traces and by reading.

| cause | change |
| --- | --- |
| The client released waiting operations by region, so the oldest batch waited for most of the backlog | `RequestGrouper` sorts the retries of one turn by age, whatever released them |
| Merged retries exceeded 128 KiB, so servers ran them as bulk work, behind new requests | A request of retries has at most 64 KiB. Rows that were once sent as bulk work stay so, or a rejected backfill would evade its class |
| A server held only the rejection while a region opened, so the rows were sent twice | `HeldRequests` repeats the request itself. The limit on blocked requests bounds the memory, which [had been the objection](recovery-time.md) |
| A client asked for a silent server's successor after 300 ms, every 50 ms, and acted on the answer at its next check | It asks after 100 ms, checks every 10 ms meanwhile, and acts at once |
| Each of eight lookups waited for its own backoff, of up to 32 ms | The first one with a change sends the others, and releases every operation that it has relocated |

These were not measured alone on a real cluster: followers and faster detection landed at the same time. In `BacklogTest`, 200 writes end within 40 ms of simulated time after the reassignment.
A lookup returns only the regions from its key upwards, so the order across regions holds only within one round trip.

A lookup that the server holds until its map changes was considered. Above 32 servers the master pushes a change only to the owners, so it would gain nothing there.

## Saturation that feeds itself

In one run of `overload` with 12 clients and five servers, the goodput was 63%, with saturated servers and a generator at 39%. An open loop sends one small request per batch and server, and one per read.
A closed loop, which measures the capacity, combines them by itself, because its responses arrive in groups. On one starved CPU a write had 39 rows in the closed loop and 25 in the overload, and a read request 1.8 and 1.0 scans.
With three servers and six clients there was no such difference, and the goodput was 102%, so this may not be the whole cause.

Once small writes to a server take over 32 ms, the client now paces its reads and writes to that server at a sixth of that latency, up to 24 ms. A longer queue thus makes a row cheaper.
The first version let such a request reach 64 KiB in a window of 16 KiB, and `OverloadTest` found unknown outcomes. It is now limited to a quarter of the window.

Three alternating pairs, with 8 clients on 12 cores beside another cluster. The warm-up of 25 s is too short, so the capacities are low, above all those of 7cceb033, and **the shares are overstated**.

| load | goodput of 7cceb033 (capacity) | of `ee9b452f` | seconds to recover |
| --- | --- | --- | --- |
| 1.5 times | 109% (349,000); 93% (473,000) | 91% (458,000), with 4% unsent; 101% (509,000) | 1; 1 against 2; 1 |
| 3 times, with a saturated generator and 9 and 15% unsent | 92% (448,000) | 88% (486,000) | 1 against 2, but its last second had 50 ms again |

So these runs show no gain of the pacing in an overload. The first restart with it had about 130 rows in a write request and a longest p99 of 12 s, against stalls of about 20 s before, but other changes lay between.
