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

Cells that had expired and were never dropped still return, with their latest values.
