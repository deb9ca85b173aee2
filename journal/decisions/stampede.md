# Stampedes

`bench stampede` releases 50,000 clients at once after 2,000 splits and 2,000 moves. The results are in
[scaling-0.1](../measurements/scaling-0.1.md#stampede).

## Hedged lookups reached the master

A lookup was repeated every 100 ms at the next of four region servers, and then at the seeds. That suits
one paused server. In a stampede every server is slow, so after 400 ms each client would have turned to
the master. `ScaleScenarioTest` showed it, with replies delayed by 1 s:

| client | lookups of 128 clients, 4 region servers | master lookups of 1,024 clients, in a smaller cluster |
| --- | --- | --- |
| fixed 100 ms | 640 | 1,024 |
| doubling delay | at most 512 | 1,024 |
| + seeds only after the region servers have failed | at most 512 | 0 |

Doubling alone was expected to be enough, but with two region servers the third attempt still comes after
300 ms. The price of the last rule: a client whose lookup servers are all silent asks the seeds after 2 s
or more, not after 0.4 s. A client that knows one region server keeps the old order.

## What remains

A call that has no answer after 300 ms starts a lookup, in case the owner is paused. With all 50,000
clients in one process, most of that wait is in the client's own queues, so even a release on current
caches causes about 40,000 lookups. They go to region servers and cost little. Without the defences the same
lookups go to the master.

The defences are removed in the benchmark's transport, not by a switch in the client. Backoff and jitter
stay on, so the comparison understates what a client without any defence would do.
