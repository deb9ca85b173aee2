# A wrong clock on Spark's driver discards writes

An independent model tester found it. With a driver that was 2 minutes behind, a job did not replace an earlier put. With one that was ahead, the job's cell hid a later put.

## Cause

A job without a timestamp column took its timestamp from `System.currentTimeMillis()` on the driver.

## Fix

The driver asks the owner of the table's first region for the timestamp that a put would get. The request is a write without rows, so it needs only the right `write`, and obeys the same rules of cluster time. One owner [was not enough](spark-write-lost-after-corrected-clock-jump.md), and the driver now asks all.

`clock status` needs `admin` and a master. A new method would look like an unavailable server to the client while that server runs 0.4.0. Such a server answers the empty write without a timestamp, and the driver's clock applies as before.

## Cost

One connection and one round trip per job, which also waits while the first region is unavailable.

## Tests

`DataSourceTest#takesTimestampOfJobFromCluster`.
