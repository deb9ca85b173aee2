# Cluster-wide live settings

## Problem

A process read its settings once. Slowing repair or raising the log level during an incident meant editing a file on every machine and restarting every process.

## Decision

The values are in the record that has the [feature level](feature-levels.md), and spread in the same way, so an unchanged cluster pays nothing for them.
`Settings` is a view of the current values, and so is everything derived from it. A shard therefore still gets its part of a rate,
and the metadata region still compacts while automatic compaction is off.

## Options

These were compared by reasoning. Nothing was measured.

| rejected option | reason |
| --- | --- |
| Reload each process's file on a signal | It needs access to every machine, and the files can disagree |
| Listeners for changes | Each would have to move to its shard's event loop, and be removed at the end of a master's term. `watchValue` costs a few volatile reads |
| Let a file take precedence | `cluster start --set` and templates write every file, so the command would often do nothing |
| Accept every value that a file accepts | `storage.compaction-rate=96` means 96 bytes a second. A throttle would schedule its next permit hours ahead, and a correction would not shorten that wait |
| Store the other settings too, for the next start | A value that only a start can validate, such as a memory size, would fail days later |

`region.max-file-count` is not live, although it is a limit: the size of output files and the merge rules derive from it.

## Untried

- A value for one role or process, and a log level for one class.
