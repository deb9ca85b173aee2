# A second test of rights, and a test of rate limits

A model tester that had not written these features ran local TLS clusters on 8 busy CPUs.

## Revocation during partitions

Each process had its own network namespace. `revoke` ran once in each of eight partitions: of the gateway (one), the region's server (four) and the active master (three).
It returned in 2.3 to 11.2 s. All 40 later native and gateway calls were denied, and none had an effect. A process without coordinators still served `/metrics`, as documented.
Without a master, `revoke` failed after 23 s and asked for a repetition. Later calls were denied there too.

## Removed authorities

A reload of the credential now closes the native connections of clients, and all gateway connections, that no current authority covers. The HTTP port checks each request.
Native and ZooKeeper connections with a server certificate stay open, because a renewed server keeps its connections, so a close would fail its calls.
`TlsTransportTest.closesConnectionOfServerWhoseAuthorityIsRemoved` is the expected failure.

## Rate limits

One client with a limit of 100 requests a second sent puts, appends, batches and reads through a gateway with a heap of 768 MiB, for 10 s per load.
No write that got `UNAVAILABLE` was stored, no acknowledged one was lost, and none was doubled. Some got `DEADLINE_EXCEEDED`, and a part of those were stored once.

| concurrent calls of the limited client | failed puts of another client, per run | without the limit |
| --- | --- | --- |
| Up to 2,000 reads, or 300 writes | None | Not run, except 300 batches: none |
| 8,000 puts | 2 of 122, 2 of 63 | 3 of 24 |
| 1,000 batches of 200 kB | 8 of 13, 3 of 15 | 2 of 18 |

The other client's reads never failed. The gateway's memory for write calls has no share per client, so a limit does not isolate writers. This is open, and has no test.
Untried: reserve a part of that pool for clients with few open writes, and serve the waiters for parsed writes round-robin by client.
