# After a restart with 40,000 regions, splitting ranges served late

An independent model tester killed every process during 32 splits, with 779,000 file references. On 8 CPUs, 17 of those ranges served after over 30 s, and the last after 39 s.

**Cause.** A dead server's regions were taken over in batches by id. Each record is committed twice through the master's event loop, so the last batch opens late.

**Fix.** If a server's regions need several takeovers, those in the split journal go first, with those that clients have looked up last. Lookups cover a split that has no journal record yet,
and merges. Region servers report them in heartbeats. If the server had a split in transition, these regions get a takeover to themselves, and the others wait until they serve, with a timeout of 3 s.

**Failed attempt.** Putting those regions at the head of a full batch did not help: its claims queued behind the commits of the later takeovers.

**Measured,** once, on 4 CPUs of a busy machine. The first takeovers had 32 regions. The master became active after 27.4 s, and the first range served after 30.1 s. Another server's bulk takeover then
saturated the master, it failed over, and the last range served after 79 s. Bulk takeovers now also wait for the priority regions of other servers.

With that change, the tester's script passed its one run on 8 CPUs, which a build shared, with 750,122 references. The 32 ranges served after 14.2 to 26.5 s, without a failover, and `cluster start` returned after 40.1 s.
With G1, the master became active 8.2 s after it had claimed its term. The tester had measured 7 to 9 s with the serial collector.

**Cost.** With a split in transition, one more replay of the log, and a later start for the other regions.

**Test.** Both cases of `TakeoverPrioritiesTest` failed without the fix.

## On 4 CPUs

With 761,267 references, all 12 processes had started after 17 s, and the first range opened after 51 s. The logs showed five waits that the ranges did not need.

| wait | change |
| --- | --- |
| The first master resigned after 20 s in the middle of its load, and its successor began again | The 20 s count from the last loaded page. The whole load may take ten times as long |
| The load was one scan of 756 pages, each of which waited for blocks and a read barrier | `MetadataLoader` scans up to eight key ranges concurrently |
| Five processes ran their warm-ups during the load | A warm-up waits until its process is ready |
| A region server opened no region until it had indexed all 40,000 locations | It takes the schemas from its first snapshot at once |
| The bulk takeovers paused the master's event loop for 1 to 3.4 s, and each failover cost another load | During a takeover of several batches, the standby allows five failure timeouts |

Each row is one start of all processes on 4 CPUs of a busy machine.

| changes | seconds from opening the metadata region to the active master |
| --- | --- |
| The first only, under a profiler | 22.7 |
| Also the concurrent scans | 17.1 |
| Also the later warm-ups, with one scan | 17.5 |
| Both | 13.5 |

**Wrong guesses.** The load first seemed bound by latency alone, and then by the warm-ups alone. The CPUs stay saturated either way: the four cold file servers took half of them.

**Cost.** A master that pauses within 30 s of a bulk takeover is replaced after 5 s instead of 1 s. A killed one is still replaced at once. Warm-ups end later after a start of the whole cluster.

**Remains.** The master still loads every record, here 103 MB, before any takeover. In the last run it was active 32 s after the start command, and 17 s after the last process had started.
The tester's script was not completed with these changes. One start with all of them, after several interrupted recoveries, still had two failovers, and did not serve all regions within 2 minutes.
A takeover before the end of the load would commit without the reference counts on which LIVE_FILES depends, and was not attempted.
`ActivationTest.servesSplittingRangeWithin30SecondsAlthoughOtherRecordsLoadSlowly` is an expected failure.

**Tests.** The other three tests of `ActivationTest`, `WarmupTest.waitsUntilItsProcessIsReady` and `ClusterReplicaTest.hasTheSchemasOfItsFirstSnapshotWhileTheLocationsLoad` failed without their changes.

## False failures on a busy machine

A model restarted one copy of a killed cluster with 726,605 references, using the tester's client. It had 4 CPUs, in some runs shared with four busy loops.

| observation | cause | fix |
| --- | --- | --- |
| The master resigned 1.1 s after its activation, because it "reaches no region server" | Only the incarnations from before the restart counted as joined. Two had been rejected and removed, and the third had not responded yet | Before the first successful heartbeat, and from the death of a server with several batches, it waits five timeouts |
| A healthy server was declared dead, because it "cannot call the coordinators or the master" | By a reading of the code, its probe waited for the master's own queue of writes | A write or read barrier that has waited for 1 s counts as the master's outage |
| The first batch served 14 s after its takeover, and five ranges were late | Its claims queued behind all later takeovers. Those ranges had missed the priority takeover | A batch waits for the previous one. Ranges that are looked up meanwhile get their own takeover |
| Found by reading: the standby's longer timeout could end while claims still saturated the master, and a successor had none | It depended on the time of the last takeover | Claims renew it, and a new term derives it from the unclaimed records |

| code | busy loops | splitting ranges served after | all regions after | false failures |
| --- | --- | --- | --- | --- |
| Before | no | 19.6 to 36.4 s | 61 s | none |
| Before | yes | 31.6 to 36.2 s | over 120 s | a server |
| Without the first fix | no | 18.8 to 20.2 s | 55 s | none |
| Without the first fix | yes | 36.9 to 46.6 s | 92 s | the master |
| All fixes, two runs | yes | 31.6 to 36.1 s | 94 and 106 s | none |

**Wrong guess.** The collector's log showed 740 MB after mixed collections, but only 469 MB were live, and no full collection caused a failure.

**Cost.** The replays of one log's batches overlap only after 5 s. A master that is cut off from all servers in these phases resigns after 5 s instead of 1 s.
A server that is really isolated is not declared dead while the master's writes wait for over 1 s.

**Remains.** With the busy loops, the master is active only after 23 to 27 s, so the wait for the load still exceeds the promise.
The tester's script also still failed its one run with all fixes, on 4 CPUs with 770,091 references and no false failure. The master was active after 21 s, and one of 32 ranges was late, at 31.7 s.
That is when a first bulk batch opened, so the range probably had no journal record, and its lookup arrived after the priority takeover. Serving each group of claims separately was not tried.

**Tests.** Six cases of `BulkTakeoverTest` and two of `ConnectivityDetectorTest` failed without the fixes. Their other cases check that real failures are still detected.

## Lookups after the priority takeover

A model ran the tester's script on `e8506b83` with 742,890 references. It passed on 6 CPUs, where the ranges served after 10.0 to 15.7 s. On 4 CPUs, most served after about 15 s, and the last after 24.1 s.

**Cause.** The first priority takeover comes within a second of the activation, before some lookups. Those regions joined a full batch, which serves only after all its claims. A still later lookup waited for that batch, and its claim queued behind the batch's.

**Fix.** Later priority takeovers run beside the batches, and the master checks for them every 200 ms. A region server has a separate queue for the claims of requests that need several commits.

Each row is one restart of a copy of that cluster on 4 CPUs, with the tester's reads.

| code | busy loops | the 32 ranges served after | later priority takeovers |
| --- | --- | --- | --- |
| Before | no | 14.8 to 24.1 s | |
| After | no | 15.1 to 16.1 s | None was needed, so this run does not show the fix |
| Before | four | 21.1 to 32.3 s, and two were late | |
| After | four | 20.9 to 26.3 s | Three, with four regions |

**Cost.** A dead server with splits and several batches can have its log replayed twice at once, and a region server can have two claims in flight. That was not measured with a large log.

**Remains.** The load of all records took 4.5 s on 6 CPUs, 6 to 7 s on 4, and over 10 s beside the busy loops. It grows with the metadata, so the expected failure stays. A region that is looked up after its batch has begun waits for that batch.
A load without read barriers would probably pass that test, whose delay is in the barriers, but the real load is bound by the CPUs. It was not built.

**Test.** Both cases of `BulkTakeoverTest#opensRegionThatIsLocatedAfterPriorityTakeoverBeforeFirstBatch` failed without the fix. It replaces a test that accepted the wait for one batch.
