# `cluster stop` succeeds without stopping, after a rename

An independent model tester found it. It printed "Stopped 0 processes.", while all 12 kept running and held their ports.

## Cause

A process id counted only if the command line had a marker derived from the directory's path.

## Fix

It also counts if the process has any marker, and its working directory is the same inode. A copy has another inode, so it still reaches no process of its original.

## Cost

None.

## Tests

`CopiedClusterTest#stopsRenamedClusterButNotItsCopy`.
