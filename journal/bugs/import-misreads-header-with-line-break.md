# Import misread a CSV header with a quoted line break

An independent model tester imported a spreadsheet's two-line column title. The second half of the header became a row, and the real rows were rejected or stored under half of the name.

**Cause.** The search for the header read physical lines, since the delimiter is unknown until then, and accepted an unclosed quote. A quoted title of several lines
could likewise have its second line taken for the header.

**Fix.** If a line ends inside quotes, the CSV parser looks up to 64 KiB ahead for the end of that record, and the whole record is one header or title. A title with a
stray quote stays one line. A header whose quote never closes is an error. A line break in a name is stored as one line feed, so that a file with CRLF gives the same qualifier.

**Cost.** Only the lines up to the header are parsed more often.

**Test.** In `ImporterTest`, `readsHeaderWithQuotedLineBreaks`, `rejectsHeaderWithUnclosedQuote` and the two-line title of `readsSameRowFromEachForm` failed without the fix.
