# After a server's pause, a put starts past its deadline

An independent model tester found it. A put with a deadline of 100 ms was applied about 700 ms late, when its server resumed.

## Cause

A request's timeout counted from when the server read it, and again from when another shard got it. A request that several rows shared had the latest of their deadlines.

## Fix

A client's writes and administrative changes carry the time of their call. The connection reads the server's monotonic clock, which gives a lower bound on
the offset between the clocks (`PeerClock`). So the server never underestimates a request's age, whether the request waited in the client, the network or a
socket. It rejects an expired one before any handler runs. A shared request has the earliest deadline that a caller has set.

Detecting pauses on the server alone was considered. It would miss a request that waits in the client's socket behind a large one.

## Cost

Each write request has 24 more bytes. A connection's first write, and its first after 60 s, waits for one round trip. A busy connection repeats the
measurement every 20 s without waiting. Rows that share a request with an expiring one are sent again. Throughput was not measured.

## What remains

A write that started in time can finish late. Clocks whose rates differ by 0.1% can extend a deadline by 60 ms. Released clients send no call time, so
the simulated network still delivers late requests. Requests that expire before the server reads them are not in the metric of rejections.

## Tests

`CallOptionsTest#countsServerPauseAgainstStrictTimeout` and `AbandonedCallTest#serverPauseCountsAgainstDeadlineOfRowInSharedRequest`.
