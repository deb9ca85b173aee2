# Without a write quorum, `check` hung and the master ran out of heap

Independent model testers killed two of three file servers. `check --timeout 10s` still ran after 75 s. With 40 clients that listed 10,000 regions, a master with 512 MiB
had an `OutOfMemoryError` after 81 s.

**Cause.** A read is evaluated at once, and released after a read barrier on the metadata log. Nothing bounded that wait, or the results behind it.

**Fix.** `CheckScheduler` responds with an `AVAILABLE` violation that names the file servers, once the log has been stalled for 3 s without a quorum, or for 20 s for any reason.
It runs one check at a time, because each copies the indexes. `PendingRequestLimiter` charges every call to the master for its request and its estimated result, until the handler
completes. Above 1/64 of the heap, further calls of that method get `UNAVAILABLE`.

**Cost.** A check can wait for an earlier one. With a 1 GiB heap and 40,000 regions, two listings run at once, and other clients retry.

**Remains.** `--timeout` does not end a check that the master is still running, so a timeout below those delays is exceeded.
`CheckTimeoutTest#endsCheckAtOperationTimeoutWithoutWriteQuorum` shows that, as an expected failure. The request does not carry the operation timeout, and a deadline in the client would also end the long check of a healthy cluster.

**Test.** Both cases of `LostWriteQuorumTest` failed without the fix. The testers' `check` now names both servers, and their master lasted for the 200 s of the run.
