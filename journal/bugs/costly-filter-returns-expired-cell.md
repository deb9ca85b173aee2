# Without a clock majority, a get with a costly filter returns an expired cell

A model's reading suspected it, and an independent model tester showed it. All hosts suspended for 2 h, and two of five resumed. A plain get of a cell with an age limit of 1 h was refused, but one with a regular expression on its 300 KB returned it.

Such a get reads its row at cluster time and at the reported time, and compares the results. A costly filter runs in the background, and the request stored its result by the row key, so the second read reused that of the first.

The second read now has its own index, as the reads of an update have. Comparing without the filter, as scans do, was rejected: it would refuse gets whose filter omits the expired cell.

The cost, not measured: while a lag is reported, the filter runs twice, and a write between the two runs can cause a retry.

Test: `LaggingTimeTest.getWithBackgroundFilterReturnsOnlyLiveCell`.
