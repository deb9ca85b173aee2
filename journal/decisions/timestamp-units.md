# Timestamps in a wrong unit

**Problem.** Under `max-versions=1:max-age=100d`, a put in nanoseconds succeeded, and so did an import of milliseconds with `--timestamp-unit s`. The cell dated from the year 58985, never expired, and hid every later write.

**The rule.** The years 1980 to 2099 are four disjoint ranges of numbers in seconds, milliseconds, microseconds and nanoseconds. `TimestampUnit` names the range of a number.
From 1980 on, nanoseconds exceed the year 9999 in microseconds, so that common sentinel stays valid. So do `Long.MAX_VALUE / 2`, and `Long.MAX_VALUE` minus a time in any unit.

| where to check nanoseconds | result |
| --- | --- |
| On the server, as a limit on the distance to cluster time | Rejects sentinels, and depends on clocks that can be wrong |
| On the server, by the range | An export can hold such cells, so its import would need a flag on each row of the wire format. Programs with the jar of 0.3.0 could not set it |
| In `RowMutation`, by the range | Chosen. The gateway, the commands and the connectors all build one, and the exemption needs no protocol change |

Seconds and milliseconds differ: a program may use them, or a counter that reaches their range, as version numbers. So the API rejects them only where the cell would expire at once, which only the server knows.
`put` and `import` take a time since 1970 by definition, and reject all three units in every family. `import` compares the number with the declared unit before it converts it, so its error names the right option.

A file with one cell per line may be an export, which must be restored exactly. So without `--timestamp-unit` it gets a note for its first improbable timestamp, and no error.

**A wrong guess.** No deliberate timestamp was expected in the range of nanoseconds. The project's own export test uses `1L << 60`, which is July 2006. Powers of two are now exempt.

**The server checks too, under an age limit.** The jar of 0.3.0 could still write such a cell. Its manual says that an age limit counts microseconds, so a time in nanoseconds is a mistake there.
A request exempts a cell by negating its timestamp, which every release has rejected as out of range. That needs no new field, and no copy of an ordinary row.
The presorter of wide rows keeps the exemption, and an increment exempts the timestamp that it has read. The price: a program with the old jar cannot copy such a cell into a family with an age limit, and nor can the old `import`.

**Undecidable.** Without an age limit, the old jar's put in nanoseconds equals that of a program which numbers all its versions so, and works.
Another program's file in export form equals an export of 0.3.0, which has no marker. Both were first called a limit, and are [now rejected](../bugs/nanoseconds-hide-later-writes.md) unless the caller opts in.

**Not covered.** The gateway has no exemption. The time ranges of reads and deletes are not checked, since they must be able to name such cells to remove them.
