# The Kafka sink stores a record of which the converter has skipped bytes

**Found by** an independent model tester, on real processes.

**How it showed.** With `StringConverter`, 302 distinct keys that were 4-byte integers or Latin-1 text gave 174 rows. With `JsonConverter`, only the first of three JSON Lines in one record was stored. Neither case had an error or a dead letter.

**Cause.** `StringConverter` replaces invalid bytes by U+FFFD, and `JsonConverter` stops after the first JSON value. The sink compared only numbers with the consumed bytes.

**Fix.** `UnreadBytesCheck` rejects a text that is the lossy decoding of the consumed bytes, and JSON that is followed by data. It checks the value, and the key if that is mapped.
A real U+FFFD stays valid, and so does a terminator after the JSON, such as a zero byte or a comma.

**The same mistake elsewhere.** `JsonConverter` accepts leading zeros, and the sink's own parsers did not. They took a record with `007` for another format, and checked none of its later numbers, or with a schema none at all. All of them now share one `JsonFactory`.

**Cost.** Each JSON record is tokenized once more. That was not measured.

**Tests.** `UnreadBytesTest`, and the cases with leading zeros in `RecordMapperTest`. The mutant is `sink-unread-bytes`.
