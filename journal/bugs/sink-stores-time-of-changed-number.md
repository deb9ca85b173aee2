# The Kafka sink stores the time of a number that the converter has changed

**Found by** a search for the mistake behind [the converted default](sink-stores-converted-default.md).

**How it showed.** An `int64` held the JSON string `"1799222400000"`, and `TimestampConverter` made a `Timestamp` of it. The cell was `1970-01-01T00:00:00.000Z`, without an error.

**Cause.** `JsonConverter` makes 0 of the string. The sink looks for changed numbers among the stored numbers, strings and booleans, and ignored dates.

**Fix.** It compares a date's milliseconds since the epoch too.

**Test.** `TransformedRecordTest#rejectsChangedNumberThatIsConvertedToTimestamp`.

## What remains

A time is not recognized if it is formatted as a string, or if its milliseconds differ from the changed number, as with another `unix.precision`. `TransformedRecordTest#rejectsChangedNumberThatIsFormattedAsTime` shows the string. An untried fix is to reject a record at once if the `field` of a `TimestampConverter` may hold a changed number.
