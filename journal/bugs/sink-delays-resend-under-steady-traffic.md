# The Kafka sink resends no failed row under steady traffic

An independent model tester found it. After an outage, or a pause of the worker, the sink wrote new records but not the failed ones before them. Their offsets stayed uncommitted, so nothing was lost.

## Cause

A resend keeps the order of the rows, so it waits until no write is in flight. Each `put` started its new rows just before that check.

## Fix

While a resend waits, `WriteBuffer` starts no new row. Such a row counts as failed, so the resend includes it, also if the partition of the first failed row is revoked meanwhile.

## Cost

While one region is unavailable, new rows of other regions can wait for up to one operation timeout. This was not measured.

## Test

At 100 records a second, the tester saw about 370 rows absent 20 s after an outage. Its script now shows a resend after 1 s, in one run each after an outage and a pause.

`SinkTaskTest#resendsFailedRowWhileEveryPollHasNewRecords`.
