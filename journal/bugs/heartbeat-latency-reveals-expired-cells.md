# Latency from the master reveals expired cells

An independent model tester added 600 ms of latency from the master to a region server. Over 50 expired rows were returned again.

`ClockReplica` lowered its offset to the maximum of 500 ms of heartbeats, all of which were delayed. No window is long enough for a constant delay,
and an offset that never falls would follow neither corrections nor drift.

A response now carries the server's monotonic clock. The master received it later than that, which bounds the offset from above. It adds the uncertainty of its own vote,
so that a new master behind slow links sets no time back either. The server lowers its offset only to that bound, and ignores overtaken heartbeats.

The cost: after a real step back, a server can stay ahead by the latency of its responses.

Tests: `DelayedHeartbeatTest`, which failed before the fix, and `ClockReplicaTest`.
