# Two of three region servers that reached no file server kept their regions

An independent model tester partitioned two of three region servers from all file servers. Their ranges failed for all of the 75 s observed, and `check` was ok.

## Cause

`FileServerPartitionDetector` left a server without any file server to `FailureDetector`, which counts a stall only while most other logs progress. The master's rules for resigning needed the same majority.
`check` counted a region as served once its owner had reported it open.

## Fix

`StalledLogDetector` fences a server whose log is stalled while it misses two or more file servers, if the master and one healthy server have missed fewer for the last 60 s.
The same comparison lets a master resign whose own log is stalled, or whose fence fails. `check` counts a stall of the owner's log as unserved time.

Relaxing the majority in `FailureDetector` was rejected without a trial: an idle log progresses during an overload, which would get every writer fenced after 1.5 timeouts.
The new rule needs both a stall and failed probes, for about 10 s without interruption. A flapping file server lowers the others' counts too, and a stall of all disks suspends the rule.

It was a wrong guess that missing two of four file servers stalls a log. Twelve such test cases passed without the fix, and were removed.

## Cost and limits

One healthy server can get the regions of all others. Those served nothing meanwhile.

A majority that misses three or more file servers, but whose logs continue, still keeps its regions. Counts do not show whether any file is unreadable,
and moving the regions of many working servers to a few could stop them all. No fix was tried. `reassignsRegionsOfMajorityWhoseLogsContinue` is expected to fail.

## Tests

Ten cases of `SharedPartitionTest` failed without the fix. `keepsMasterAndOwnersDuringOutageOfFileServers` covers an outage that all processes share.
In one run of the tester's script, the range took writes 12 s after the partition began.
