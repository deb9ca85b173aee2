# The console showed wrong counts, a false forecast and no splits after a failover

An independent model tester compared the console in a browser with the load that it had sent.

| observation | cause | fix |
| --- | --- | --- |
| No rejected requests while a rate limit failed 23,384 rows | The limits reject a call before the host that counts | The gate reports each limited call to the host's statistics |
| "0.1 days at the last day's rate" with 39 GiB free | It extrapolated one minute | There is no forecast in a term's first hour, and the label gives the range of the period |
| A hot key's count was 17 to 39 times too low | A report dropped keys with under three samples. Queries such as `region list` request extra reports, in which hardly any key has three | A server keeps a key's count until it has reported it |
| The cluster's rates beside a selected table | No label | The summary and the charts say whose figures they are |
| "All tables" listed the top regions of one table | The list belonged to the map | It covers the selected tables |
| A click on a key that equals a region's id found that region | A link was a free search | A key's link names its table, and finds only that key |
| No splits after a failover | Only the term kept them | The history, which standbys copy, has up to 16 KiB of splits per 10 s |

## Check

A cluster ran `bench fleet`, a limited import and 10,000 writes of one key. Release 0.4.0 counted 832 of those writes, and forecast 0.06 days. With the fixes, two runs counted 8,960 and 10,112, and had no forecast.
Rejections rose from about 2 to about 20 a second during the import, and the next master listed all 55 splits, in Chromium too.

## Cost and limits

Up to 6 MB more history, by calculation. CPU time was not measured. Disks that fill within a term's first hour get no forecast, only the alert on free space.
A key counts only in the intervals in which it is among the ten hottest, which the panel now says.

## Tests

These failed without the fixes: `RateLimitTest.countsLimitedCallsAmongRejectionsOfConsole`, `DiskForecastTest.predictsNothingFromMinutesOfSamples`, `RequestHistoryTest.countsHotKeyWhileQueriesRequestFrequentReports` and `keepsSplitsAcrossFailover`.
`ConsoleTest` covers the labels, the top regions and the link in Chromium. Those three tests were not run on the old page.
