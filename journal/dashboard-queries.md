# Dashboard queries

The latest row of each vehicle needed every id and one scan each. Aggregates and counts moved every row or key to the
client. A time range read the whole table, and a get loaded the key filter of every time window.

## Decisions

| question | chosen | rejected, without being built |
| --- | --- | --- |
| Protocol | Fields of the scan request, which the response echoes. Rights, rate limits and retries apply unchanged, and a client detects a server that ignores the fields | New methods, each with its own guard, accounting and sender |
| Finding the next series | A sorted list of prefixes in each file's summary | A seek in each file, which decodes a block per file and series. It remains for files without a list |
| Numbers | Exact decimals, so results do not depend on page boundaries and cannot overflow | Doubles |
| Masks of skipped files and blocks | The merge omits them. A row within their key bounds is looked up in all sources | Merging every file with deletes or newer cells: under a version limit, that is every later day |
| Block times and row counts | 20 trailing bytes in each index entry, which earlier readers ignore | A new format version |

## Wrong guesses

- The first prefetcher slid its window by one block, and made 513 reads of 1,000 blocks where a test allows 200. It now
  starts only loads of at least 24 expected blocks.
- Block statistics were first collected where the file writer receives a row. The columnar writer buffers rows, so they
  must be collected where a block receives it.
