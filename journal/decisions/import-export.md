# Import and export

## The shape of exported CSV

One record per row needs all columns before the first line, which takes a second scan or unbounded
memory, and it has no room for versions. One record per cell has neither problem. Its cost is size:
a 207 MB input came back as 372 MB. On import, adjacent cells of one key are joined into one mutation,
because the bulk writer sends the mutations of one row in sequence.

The usual defense against spreadsheet formulas, a leading apostrophe, changes the value. The `\xNN`
escape exists already and round-trips. It also applies after a semicolon, where a spreadsheet in
another locale starts a cell whatever the quoting.

Escapes are not decoded in other files unless asked, since `C:\x64` would silently become `C:d`.

## Line numbers

- A strict decoder fails a whole buffer ahead of the parser, so its error has no line. The decoder
  instead substitutes a lone surrogate, and the row that holds one is reported.
- FastCSV accepts an unclosed quote by default, which would store the rest of the file as one value.
  Version 4.3 is needed for the option that refuses it.
- A write fails long after its line was read. `LineIndex` keeps lines in chunks that a flush frees.

## Variants of sample files

95 generated variants of one CSV and one JSON Lines sample found two defects: a header in another case
was refused, and a comment above JSON Lines got a message about CSV headers. Both are fixed. Total and
unit rows are reported as bad rows because a key column is empty; one that fills all key columns cannot
be told from data. Numbers and dates are stored as typed, since cells are bytes.

161 more variants, of two samples with a timestamp column and of one export, misread no timestamp. Dates such as
`06/01/2027` are reported as bad rows. They showed that an empty input, which a failed export leaves, passed without a
message, and that the advice to name a unit was wrong for a spreadsheet's serial date. Both messages are fixed. An export
from which an editor has removed the final line break is rejected, with the remedy: it cannot be told from a truncated one.

## Truncated exports

A CSV export that ended inside an unquoted value imported the shortened value with status 0: the value is the last
field, and CSV allows a last record without a terminator. JSON Lines was safe, since no prefix of an object parses.

| option | result |
| --- | --- |
| Require a final line break in every CSV file | Rejects files that many editors save |
| Quote every value | `"a""b"` truncated to `"a"` is still valid, and exports of 0.1.0 stay unprotected |
| End with a trailer that counts the records | Also detects truncation between records, but other CSV readers see a false record, and exports of 0.1.0 have none |
| **Require the line break only under the export's own header** | Chosen. It covers exports of 0.1.0, and changes no format |

Other CSV files get a note instead. The reader submits a record only when it has read the next, because the decoder
is a buffer ahead of the parser. `TruncatedExportTest` imports every prefix of both formats, also with CRLF and in UTF-16.

## The timestamp column

With server timestamps, a year-old reading got a new 100 days. A number's unit is not inferred from its length:
`2027010608` is both an hour and a time in seconds, and a wrong guess expires the data or keeps it for years. Only 16
digits, the store's own microseconds, need no option. A local time needs `--time-zone`, so that the result does not depend on the machine.

## Rate

The medians were 117,721 rows a second for `import` and 157,586 for the bulk writer alone, a ratio of
0.75. The three pairs gave 0.58, 1.03 and 0.84, at a load average near 100. Parsing stays on one thread.
