# Without a write quorum, `check` hung and the master ran out of heap

Independent model testers killed two of three file servers. `check --timeout 10s` still ran after 75 s. With 40 clients that listed 10,000 regions, a master with 512 MiB
had an `OutOfMemoryError` after 81 s.

**Cause.** A read is evaluated at once, and released after a read barrier on the metadata log. Nothing bounded that wait, or the results behind it.

**Fix.** `CheckScheduler` responds with an `AVAILABLE` violation that names the file servers, once the log has been stalled for 3 s without a quorum, or for 20 s for any reason.
It runs one check at a time, because each copies the indexes. `PendingRequestLimiter` charges every call to the master for its request and its estimated result, until the handler
completes. Above 1/64 of the heap, further calls of that method get `UNAVAILABLE`.

**Cost.** A check can wait for an earlier one. With a 1 GiB heap and 40,000 regions, two listings run at once, and other clients retry.

**Test.** Both cases of `LostWriteQuorumTest` failed without the fix. The testers' `check` now names both servers, and their master lasted for the 200 s of the run.

## A shorter `--timeout` was exceeded

`check --timeout 1s` still took 3 to 20 s. A long call renewed its deadline whenever any server named its master. So a flush, compaction, snapshot, clone, alteration, drop or
backup could wait for an hour if the log stalled after its first lookup, or if all masters were paused. A plain deadline would have ended the long calls of a healthy cluster.

**Fix.** `MasterCall` asks the master itself, which reports the age of its oldest metadata write or read barrier. The operation timeout counts from that last progress.
`check` reports such a stall as a violation, and its last query for absent nodes gets a tenth of the timeout.

**Cost.** One more small request every 200 ms during a long call. A change that meets such a stall now ends with an unknown outcome, and the master may still complete it.

**Test.** All six cases of `CheckTimeoutTest` failed without the fix.
