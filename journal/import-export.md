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

## Rate

The medians were 117,721 rows a second for `import` and 157,586 for the bulk writer alone, a ratio of
0.75. The three pairs gave 0.58, 1.03 and 0.84, at a load average near 100. Parsing stays on one thread.
