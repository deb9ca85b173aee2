# Relayed calls to unreachable file servers

## Problem

Four known issues were partitions between file servers and region servers or masters. Five classes tried to move regions to a server that reached their files,
and each fix had found another partition without such a server. In two of the four, every master was partitioned, so no placement could help.

## Design

When a probe of a file server fails, the caller probes it again directly, and at the same time through up to four file servers that it does reach.
It takes a relay only if that succeeded and the direct probe did not, so a paused or slow server gets none. Each later probe tries the direct path again.

The relay forwards the request's bytes, on a connection of the same traffic class, with at most 32 MiB pending. It forwards no relayed call, so a path has one hop.
The target checks mount ids, incarnations, offsets and fences as before. A refused connection on the way counts as `UNAVAILABLE`, since it may be the relay's.

A change of path needs no code for the log. Calls can overtake each other as on a replaced connection, the replica rejects the gap, and the writer replaces the segment.

The simulation passed decoded objects from the caller's codec to the handler, which a relay of bytes exposed. It now decodes with the served method's codec, as the real transport does.

## Results

All are simulated. With the relay alone and the old detectors, both expected failures with partitioned masters passed.

| region servers that reach only one file server | before | with the relay |
| --- | --- | --- |
| 2 of 3 | Fenced after 10 s or more | Every row read and written after 1.8 s |
| 4 of 5 | The same | 3.3 s |
| 5 of 5 | No other owner, so no service | 3.3 s |

The column "before" follows from the old thresholds, and was not timed.

## What was deleted, and what was not

The drain of a partitioned server is gone, with its rules for targets and its detector of stalled drains.

**Wrong guess: the relay makes every rule on partitions unnecessary.** It needs a file server on both sides. A region server that reaches none, or a rack whose file servers are cut off with it, has no relay.
So one [symptom](health-policy.md) remains, and the old tests run with relayed calls dropped. Two of them failed while that symptom was reset by every gap, and while the master had to reach a superset of the server's file servers.
It now decays instead, and one missed file server is tolerated.

Six tests asserted a drain. Their partitions are unchanged, and they now assert that rows are read and written, in four of them on every region server in turn.

## Limits

- If the file servers are separated too, and no region server reaches all that the owner does, only the regions whose files one server reaches are moved, by [a later fix](../bugs/region-stays-in-rack-without-its-files.md).
- Copies between file servers, for repair and seals, are not relayed.
- With many file servers and one bridge, finding it takes several rounds of probes.
- The throughput of a relayed path was not measured. It copies each payload twice more.
