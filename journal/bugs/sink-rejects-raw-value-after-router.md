# The Kafka sink rejects a raw value for a JSON schema in its text

**Found by** an independent model tester, on real processes.

**How it showed.** With `ByteArrayConverter` or `StringConverter` and `RegexRouter`, a value that is stored whole was rejected if its text was an envelope with 12 in a `string`. 0.4.0 stores it.

**Cause.** After any transformation, the sink read envelopes whichever converter was configured. [The check of discarded values](sink-drops-value-of-wrong-json-type.md) then took any null or bytes for the substitute.

**Fix.** The sink reads no envelope for these two converters, unless a transformation that is not Kafka's may have parsed the text.

**Tests.** `TransformedRecordTest#acceptsUnparsedValueWithMismatchedEnvelope` and `#checksEnvelopeThatCustomTransformationMayHaveParsed`.
