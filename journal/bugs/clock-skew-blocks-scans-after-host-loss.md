# A skew of 2 s blocks scans after the loss of a host

An independent model tester lost 1 of 4 hosts in a power loss, and booted another 2 s behind. Every scan failed for the 30 s that it tried, although no cell expired within 29 days. 0.4.0 served them.

The responding clocks were 2 s ahead of cluster time, without a majority. The check for cells that expire within that lag compared the lowest timestamp of any family with the shortest age limit of any family, and had no tolerance.

Scans now go by cluster time if the lag is at most a minute and 1% of the shortest age limit. Above that, files count only if a family's range of timestamps reaches into the lag by that family's own rule. 1% alone was rejected, because it would show cells for 7 hours after their expiry under a limit of 30 days.

The cost: without a majority, a scan can return a cell for up to that tolerance after its expiry. The time of the check was not measured.

A larger skew still blocked the scans of a region whose memtable had an old timestamp, or whose files spanned the cutoff, even if no cell expired within the lag.
Such a region now reads the selected cells of each page at both times, and refuses only if they differ. A page can end at any row, so the range shrinks until both reads cover it. The comparison omits filters and aggregates, because a request reuses their background results at any time.
That costs at least three reads of a page instead of a refusal, which was not measured.

Tests in `LaggingTimeTest`: `smallSkewWithoutMajorityBlocksNoScan`, `filesWithoutExpiringCellBlockNoScan`, `largeSkewWithoutMajorityBlocksNoScanOfLiveCells` and `largeSkewWithoutMajorityBlocksOnlyPageWithExpiringCell`.
