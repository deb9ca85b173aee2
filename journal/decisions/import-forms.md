# Forms of real telemetry files, and URLs as paths

**Problem.** Files with a pandas index, a nested JSON key or a time that is not extended ISO 8601 imported no row.

| form | chosen | rejected, and why |
| --- | --- | --- |
| Unnamed columns with values | Leading ones are skipped with a note, and options name any of them as `column-N`, because the index of a time series is its timestamp | Skipping all of them: a value in a trailing one usually means an unquoted delimiter |
| A misspelled name in `--skip-columns` | An error in CSV. A note in JSON, whose records need not have every field | Ignoring it would store the column that the user excluded |
| Nested keys | Names and array indexes joined with dots. A top-level name with a dot takes precedence | Flattening would change the cells of existing imports |
| Dates | Built in if the year is first or the month is a name. Otherwise `--timestamp-format` | Inferring the order of day and month fails on the first 12 days of a month |
| Patterns | Resolved strictly, and tried on a sample time first | With a default hour, `hh` without `a` gives midnight for every record |
| Zone abbreviations | Accepted only if `--time-zone` uses that one at that time | The JDK picks one of the zones that share `CST` or `IST` |
| The repeated hour | `--repeated-time` | Inferring it from the order of records needs a sorted file, and state for each series |
| `NaN` | A bad row, whose message names `null` and quoting | Storing or dropping it are both guesses |

A failed parse throws an exception, so the parser tries the format that matched last first.

**Cost.** 500,000 rows with ISO times, on 4 vCPUs shared with the cluster, in three alternating runs: 0.3.0 took 7.9, 7.4 and 7.6 s, and this version 8.6, 8.6 and 7.5 s.
The command's CPU times were 12.8, 14.3 and 14.3 s, against 13.2, 14.5 and 14.4 s. In single runs, month names took 14.3 s of CPU time, zone abbreviations 16.9 s, and nested JSON keys 13.3 s.

**Variants.** Four sample files were rewritten in 221 ways, as spreadsheets and editors save them. None was misread. Three rejections did not name the remedy, and now do: a spreadsheet's serial date,
an unnamed column that is not the first, and an extra column in a file with one cell per line. Keys with surrounding spaces, timestamps in exponent notation and an export without its last line break stay errors, because each can hide a loss.

**URLs.** `Path.of("s3://host/fleet")` is a relative path, so a backup to it succeeded, into a directory named `s3:`. `LocalPaths` rejects a leading scheme.
It is the command line's converter for the type `Path`, so a new option is covered without further code, and the parser of every path setting.
The pattern needs only one slash, because `Path` collapses two, and Hadoop writes `file:/a`.
