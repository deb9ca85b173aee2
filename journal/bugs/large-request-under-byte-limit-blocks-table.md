# Under a byte limit, one load file or page blocked the whole table

Two independent model testers found it. Under 256 KiB a second, a load of 16 MB was admitted at once, and another client's small puts failed for a minute. Under 20 KiB a second, `export` failed after its first page.

**Cause.** A call ran at any positive balance, its debt had no bound, and every call was rejected until that was repaid.

**Fix.** An overdraft is now the debt of its kind of call, and a load's tokens are saved before it runs. These accounts get half of the rate, plus what the others leave. A scan page is limited to the balance.
A load, a change read and a scan that has a page start a new timeout if the limit has used up theirs.

**Result.** The import of 16 MB took 64 s, and none of 540 small puts beside and after it failed or took over 166 ms. The export of 2 MB took 102 s.

**Failed attempt.** At first, all kinds shared an overdraft of up to 0.1 s. A scan of small pages then kept the balance negative almost always, and a put timed out beside it.

**Cost.** A waiting load sends its file again about once a second. A file that spans regions is charged up to twice, because its first request has all rows. A large row still delays small requests of its own kind, and a load of a 0.4.0 client fails without effect if its wait exceeds the timeout.

**Tests.** `RateLimitTest.slowsLargeJobDownAndServesSmallRequestsBesideIt` and `failsLoadWithoutEffectAtCallersDeadline`.
