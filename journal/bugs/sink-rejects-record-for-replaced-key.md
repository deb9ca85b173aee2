# The Kafka sink rejects a record for a key that ValueToKey has replaced

**Found by** an independent model tester, on real processes.

**How it showed.** With `JsonConverter`, the key `12 Main St` made a record invalid, although `ValueToKey` built `$key` from the value. 0.4.0 stores it.

**Cause.** [The check of unread bytes](sink-stores-record-with-unread-bytes.md) applied to the consumed key whenever `$key` was mapped.

**Fix.** It skips the key after a `ValueToKey` without a predicate. It still applies with a predicate, which may keep the key, and with a transformation that is not Kafka's, which may copy it to the value.

**Test.** `TransformedRecordTest#ignoresConsumedKeyOnlyIfValueToKeyAlwaysReplacesIt`.
