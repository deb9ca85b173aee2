# Independent check of erasure coding, dashboard queries and columnar blocks

The programs ran unchanged as separate processes, and were used through the command line, the Java client and the gateway's gRPC port. The data was generated, and the drivers are not in the repository.

## Finds, all fixed

| trigger | effect | without the trigger | test |
| --- | --- | --- | --- |
| `accept-older-coordinators` after a conversion | All 20 regions were unreadable, although every shard was intact | The converted table read correctly | `OlderCatalogTest` |
| An aggregate of a JSON field that is `0x10`, `1,5`, `2027-01-09` or truncated | It counted as 0, 1, 2027 or the digits so far. Jackson ends a number at any other character, and fails only at the next token | Valid JSON was exact | `AggregateTest` |
| An aggregate of a counter, with the default value type of text | The counter 55 counted as 7, because `trim` removes zero bytes | The counter 5 failed the query | `AggregateTest` |
| SQL selects an unknown family, or `table.family['q']` | NULL in every row | An aggregate of it was `NOT_FOUND` | `GatewayTest` |
| `SUM(CAST(... AS INT64))` of 1.5 and 2.5 | 4, because only the result was checked | `FLOAT64` was right | `GatewayTest` |
| Two blank lines in SQL | A parse error, because JSqlParser ends a statement there | The query ran | `GatewayTest` |
| 40 nested subscripts or `CASE` | The parser ran for its whole timeout of 5 s | Other errors took under 0.1 s | `GatewayTest` |

Left as they are: `--start-time 20260922` is microseconds and not a date, `--json-field` overrides `--value-type`, and a family that is named like a keyword of JSqlParser, such as `absent`, is a parse error without backticks.

## Restoring a file that its record has lost

The conversion was one case of a kind. An older record is also useless after four shards have moved, after a change of the code, after a return to replicas, and after all three replicas have moved.

| option | judgement |
| --- | --- |
| List the found shards again | It copies nothing, but the checksum of a missing shard is unknown, so a file with one lost disk would need a second path |
| **List the found replicas, or decode the found shards to replicas** | Chosen. It is the existing return to replicas, and repair and conversion then continue as usual |

Found shards may be from a conversion that was rejected, and an older record has no checksums for them. So they are not used while the listed servers are merely absent, for less than `file-service.repair-delay`. After that, only the store file's block checksums protect reads.
The first version acted on the first inventory, before the file servers had halted a cluster whose older coordinators nobody had accepted. `ConversionTest` found that, and a file must now be unavailable for 5 s.
With the fix, the damaged cluster returned all 40,000 rows, and a repetition from the start counted them all.

## Rebuild rate

Ten servers can rebuild at most three times `file-server.repair-rate`. `bench/measure-erasure-coding rebuild` on 12 reserved cores rebuilt 88.6 MB in 0.60 s, or 74% of that; with detection and `check` it took 8 s.
That is too short to be a sustained rate. A second cluster with a rate of 1 MiB/s rebuilt 27 shards of 35.2 MB in 17.5 s, or 64%. The simulation's 83% and 5.1 hours were therefore optimistic, and the manual now extrapolates to 5.7 to 6.6 hours.

## What held

| subject | tried | result |
| --- | --- | --- |
| Erasure coding, ten servers, 23 to 27 files | Both masters and a file server killed after a compaction; a purge under a snapshot; one disk wiped and two corrupted together, with a clone and a backup meanwhile; one disk rolled back while two were declared lost, and their return; decommissioning to eight servers and then three; a rebuild with TLS | Every cell matched. The first run proved nothing, since the older coordinators had also turned conversions off, and was repeated |
| Queries against a plain scan, about 50,000 comparisons on 32 tables | Series limits, counts, aggregates, gets and `scanAll`, with random ranges, times, versions, filters and page sizes. Between them: late rows, all kinds of deletes, age and version limits, rule changes, dropped families, splits, merges and compactions. Five tables began on 0.3.0 | No difference |
| SQL | About 70 odd queries, 14 odd keys as parameters, and 280 resume tokens | Only the finds above |
| Rights | `count`, `aggregate` and a series limit with no right, `write` and `read` | Only `read` succeeded |
| Columnar blocks, 120,000 rows in 20 shapes | JSON, CSV, logs, UUIDs, valid and malformed protobuf, binary records, odd numbers and UTF-16, written by 0.3.0. Then an upgrade, compaction, backups and clones from before and after it, export and import in both formats, and the client of 0.3.0 | Every byte matched, and no compaction failed. The table shrank from 7.0 to 4.7 MB |
| Changed tests | `StoreFileTest`, `ClientCommandsTest`, `AdminTest`, `RandomFaultsTest`, `FakeServer`, and the mutant `range-delete-history` | As strict as before. The mutant is still killed. The new `HistoryReadTest` allows half of a full scan's reads, so it proves skipping but no factor of ten |

0.3.0 does not start on an upgraded directory, as the manual says, so it never meets the new index entries there.

Not tried: full disks during a conversion, partitions between file servers, rights and rate limits through SQL, and the time that the extra JSON token costs.
