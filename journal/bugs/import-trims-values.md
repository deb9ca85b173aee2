# A comma and a quote in a column's name made import trim every field

An independent model tester imported a valid file with the column `Size, "EU"`. All keys and values lost their outer spaces, so that `k ` replaced the values of `k`, with exit status 0.

**Cause.** A header counted as padded if its text had a delimiter, a space and a quote anywhere, also inside quotes or after only one delimiter. Trimming then also applied inside quotes.

**Fix.** Every delimiter outside quotes must be followed by a space, as the manual says. Quoted fields are never trimmed.
A first version missed `van,"time", depot`, so a quoted name needs no space if an unquoted one has it.

**Cost.** None.

**Test.** `ImporterTest.trimsOnlyUnquotedFieldsUnderAPaddedHeader` failed without the fix.

**A regression.** A second model tester found that ` "y"` was then stored with its space and quotes under `id,a, "b"`, and under a padded header with a trailing comma.
Spaces around quotes are now ignored whenever the header has such a space, and trailing delimiters do not count. Three forms of `readsSameRowFromEachForm` failed without that.
