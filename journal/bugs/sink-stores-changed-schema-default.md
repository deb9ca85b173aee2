# The Kafka sink stores a schema default that the converter has changed

**Found by** an independent model tester, on real processes.

**How it showed.** An `int64` had the default 18446744073709551615, and the payload omitted it. With `RegexRouter`, or with that field in `regionstore.columns`, the cell was -1, as in 0.4.0.

**Cause.** Only the payload was compared with the declared types. The scan for large literals had rejected the case with the router by accident, until [it ignored dropped fields](sink-rejects-zero-beside-dropped-field.md).

**Fix.** `SchemaEnvelopes` checks the default of an absent or null field like a value of the payload. That covers narrower integers, booleans and the elements of containers too. A mismatched default of `string` or `bytes` becomes no cell, and stays valid.

**Cost.** A record that would store such a default goes to the dead letter topic, or fails the task.

**Tests.** `TransformedRecordTest#rejectsChangedSchemaDefaultOnlyIfItIsStored` and `#acceptsRecordThatStoresNoChangedDefault`. The mutant is `sink-changed-default`.
