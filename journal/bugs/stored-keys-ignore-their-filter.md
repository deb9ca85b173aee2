# A scan of stored keys ignored its filter, columns and time range

An independent model tester found that `Selection.STORED_KEYS.withFilter(...)` returned every row. The Javadoc recommends that selection for a scan that deletes its rows.

**Cause.** `RowReader.createFilter` replaced the whole selection by a constant filter. The protocol's comment said so, and the client's API did not.

**Fix.** A restricted selection runs as an ordinary read at time 0, at which no cell has reached an age limit. Version limits still apply, so a filter does not match an
overwritten value. Rejecting the combination would have broken programs that name a table's only family. The fix is in the server, so it covers released clients.
`withKeysOnly()` also no longer turns such a selection into one that omits expired rows.

**Cost.** None for other reads.

**Test.** `RetentionChangeTest.scanOfStoredKeysAppliesTheRestOfItsSelection` got all five rows without the fix.
