# The Kafka sink stores one field's digits in another

An independent model tester found it. The [fix for RapidJSON's doubles](sink-rejects-doubles-with-inexact-last-digit.md) caused it. A record with `0.3` and `0.29999999999999998` was stored with the second number in both fields.

## Cause

`AlteredNumbers` finds a field's literal by its double, and two literals can share one.

## Fix

If an inexact literal shares its double with another number of the record's key or value, the record is invalid. Finding literals by their JSON path was rejected, because a transformation can rename and move fields.

## Cost

Such a record needs its numbers as strings. The time was not measured.

## Test

`RecordMapperTest#rejectsTwoDecimalsThatBecomeOneDouble`
