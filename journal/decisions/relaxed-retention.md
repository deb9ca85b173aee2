# Relaxing a retention rule

## Problem

A merge dropped every cell that had expired among its inputs. Such a cell may have overwritten one with the
same timestamp in an older file. While the rule stands, that one has expired too. After the rule was relaxed,
a read returned the overwritten value.

## Options

| option | why not |
| --- | --- |
| Drop cells only in a merge that includes the oldest file | A hot counter would keep every version in the memtable and in most files |
| Replace every dropped cell with a delete | An expired time series would become keys and deletes, which one file with a future timestamp keeps forever |
| Store in the schema the time before which cells stay expired | It hides acknowledged writes with old timestamps, and does nothing for version limits |

## Decision

The two kinds of limit get different remedies.

- A merge that trims a column by **version** writes one delete for the dropped timestamps and all older ones.
  It costs a second pass over that row. Its effect on throughput has not been measured.
- A merge drops cells by **age** only if no older file has an expired cell, which the time ranges in the
  references show. Files of a series expire oldest first, so they are still dropped unread. A flush knows no
  older files, and applies no age limit.

Reclaiming a file's space merges it with the older files from the first one that has an expired cell. Rewriting
that file alone would not converge, because more of its cells expire before the next plan.

Cells that had expired and were never dropped still returned, with their latest values. `DropRowRange` did not see
rows that had wholly expired, so those returned even within a dropped range.

## Keeping expired cells hidden

The retired rule must apply to earlier writes only, so something must tell earlier writes from later ones.

| option | why not |
| --- | --- |
| Compact the table before the change commits | It rewrites the table, and cells that expire meanwhile return |
| Compare timestamps with the time of the change | A backfill, the usual reason for a longer limit, would be hidden |
| A generation per file and memtable | The memtable, the replay and the compaction planner must each stop at a boundary |
| **A generation per delta** | Chosen. It travels with the row's bytes, so only the merge knows of it |

It costs 9 bytes per delta, and one more copy when a row of an earlier generation is read. Both apply only to a
table whose rule has changed, and neither has been measured.

Every change starts a generation, also a stricter rule, because that had a defect of its own. Write two versions,
flush, delete the newer one, and then set a limit of one: a compaction of the file alone dropped the surviving version.

The first attempt resolved the generations in any compaction that included the oldest file. `EngineModelTest`, which
now changes rules in half of its seeds, failed 29 of those 60: a newer source still held deletes of the earlier
generation. A compaction now resolves them only if no newer source has one.

`DropRowRange` also deletes expired rows, since a correction of the clocks could otherwise reveal them. It is still not
atomic. Google's reference promises no atomicity: it says to repeat the call after an error, and that writes are safe after its response.
