# The 100 ms test of a file server failure failed for one seed in six

A model found it by running `ClusterSimulationTest#hidesFileServerFailureWithin100Milliseconds` with more than its nine seeds. Any change of timing could therefore fail CI.

## A bug: the metadata region inherited a tiny log limit

With `region.log-max-size=32KiB`, the metadata region rejected commits during its own flush. Splits and range deletes kept their keys unavailable for the retries, for up to 679 ms.

**Fix.** The region's log limit is at least its largest flush size, which is 2 to 16 MiB. The default is not affected.

**Test.** `MetadataCompactionTest#smallLogLimitDoesNotDelayMetadataCommits`. Without the fix, one commit took 1.1 s.

## A wrong test: it measured the coordinators' latency

After that fix, 12 of 150 seeds still failed, and **as many failed with the fault left out**. The longest operation of a run, as median / maximum in ms:

| one-way latency of the coordinators | runs | file server failure | no fault |
| --- | --- | --- | --- |
| 0.2 ms | 71 | 14 / 40 | 14 / 38 |
| 2 ms, and up to 40 ms for one message in 50 | 79 | 76 / 124 | 81 / 124 |

A flush calls the coordinators for each file. Nine of the twelve operations wrote a key of the range deletes, which wait for a flush, as [the manual says](../../docs/guides/data-model.md#deletes).
Two waited for a move's offline flush, before the file server had failed. The last, a put in seed 34, overlapped two flushes of its server, and its wait was not traced further.

**Replacement.** The test keeps its limit, seeds and workload, and now fixes the coordinators' latency at 0.2 ms, as it already fixed the network's.
`FileServerOutageTest` takes over the slow coordinators. There one round trip to them exceeds 100 ms, so it fails if the outage makes a put or get wait for even one call, which the old test allowed.
`recoversFromSingleFailureInTime` still runs the whole workload with every latency. Both tests fail with a log that waits for a segment with three healthy replicas.

In 127 new seeds, the longest operation took 34 ms.

**Not built.** A flush before the range delete's lock would shorten the lock, but doubles its flushes, and does nothing for moves.
