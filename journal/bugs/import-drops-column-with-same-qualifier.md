# Import dropped one of two columns that name the same cell

An independent model tester imported the header `id,f:speed,speed`, and only the last value was stored. The tester also saw `\x23` pass the check for a key's separator,
and the header of a concatenated file become a row.

**Cause.** Each of the three checks compared text before its conversion: names before their family was resolved, keys before their escapes, and a repeated header
before its letter case and byte order mark were handled.

**Fix.** They compare the converted values. A repeated column is an error in a CSV header, and makes a JSON line bad.

**Cost.** One hash lookup per field of a JSON line, which was not measured.

**Test.** In `ImporterTest`, `rejectsTwoNamesOfOneColumn`, `rejectsEscapedSeparatorInAKeyColumn` and `rejectsTheHeadersOfConcatenatedFiles` failed without the fix.
