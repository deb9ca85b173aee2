# Faults on separate machines

**Problem.** On one machine, power loss and partitions are wrappers, and loopback hides the cost of every byte.
This check, by a model that had not written the code, used real ones.

## Method

Five server VMs and a client VM, each with 4 AMD EPYC cores and 16 GB, were installed from the tarball as
[deployment.md](../../docs/guides/deployment.md) and [security.md](../../docs/guides/security.md) say, with TLS. A shell loop restarted
exited processes, so the systemd unit is untested. Each server ran a file server and a region server (2 GiB heap).
Three also ran a coordinator, two a master, and two a gateway. Traffic went through tunnels that use the VMs' cores,
with up to 18% steal time. CPU use was 50% to 95%, so the load was near the peak of these machines.

Each run had three checked loads, on new tables and with new seeds, and then dropped the tables:

- `fault-test --seeds`, with its history checker;
- `bench fleet --vehicles 20000`, with its audit;
- four gRPC clients on both gateways. Each incremented a counter, wrote batches with server timestamps, and scanned
  them in both directions. They checked for a missing row, a second version, and a count outside the possible range.

A power loss killed a machine's processes and dropped its unsynced writes.

| run | code | rows/s | faults | recorded operations | splits | split p99, ms: `fault-test` | `bench fleet` | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | before the fixes | 20,000 | 10 | 118,574 | 1,369 | 1,132 | 1,023 | none |
| B | before the fixes | 20,000 | 8 | 174,240 | 1,927 | 413 | 417 | none |
| C | with fix 1 | 20,000 | 9 | 96,943 | 1,126 | **2,119** | **2,460** | promise 4 |
| D | with fixes 1 to 5 | 20,000 | 9, as in C | 86,017 | 1,264 | 460 | 1,567 | none |
| E | `b80978c` | 30,000 | 11 | 92,766 | 1,064 | 729 | 1,147 | none |
| F | `b80978c` | 30,000 | 13 | 134,438 | 1,382 | 384 | 554 | none |
| G | `b80978c` | 30,000 | 8 | 123,048 | 1,375 | 383 | 1,644 | none |
| H | `b80978c` | 30,000 | 4 | 109,607 | 1,183 | 363 | **2,208** | promise 4, in the fleet's 253 probed splits |

E to H are one soak of 19 minutes. E and F drew their faults at random, and G and H followed a script. Its 36 faults
were 6 power losses of one machine and 1 of all, 4 pauses, 9 partitions (full, partial and one-way), 4 lossy links,
8 clock steps of a year or more, a slow disk, a full disk, a killed master, and the destruction of the machine with
the active master, a coordinator and a file server, which an empty one replaced. The fleet audits covered 29.2 million rows,
and the gateways answered 89,346 checked calls.

## Promises

| promise | evidence from the soak |
| --- | --- |
| 1, row linearizability, exactly once, refusals have no effect | No violation in any history, audit or gateway counter |
| 2, scan order | None in 16,629 scans and 1,493 listings |
| 3 | No partial split. No periodic `check` reported a journal record older than 30 s. Settling was timed only at each run's end: 4.1 s at most |
| 4 | 3,729 recorded splits had a p99 of at most 729 ms per run. H's probes missed the limit. The history does not know of outside faults, so splits that a fault hit are not reported separately |
| 5 | No `check` reported a missing file, and no read met one |
| Timestamps and expiry survive one wrong clock | The fleet's 100-day limit expired nothing while a machine was a year ahead |
| An empty disk catches up first | Both the coordinator and the file server logged it. Repair had finished about 35 s after the destruction |
| A full disk loses nothing | Also with the coordinator and file server restarted on it. The coordinator exits, and needs a supervisor |
| Repair and garbage collection finish | 21 files and no garbage remained 25 s after the last drop |
| SIGTERM hands regions over | Three drains, with stalls of up to 1.7 s |
| No manual step | None was needed |
| Not checked | Rolled-back and corrupt disks, the bulk writer, rights, Google's own clients, and lookups per split |

## Findings

Findings 1 to 4 and 7 to 12 are about [the time to recover](../decisions/machine-loss.md). The resources of runs E to H are in [soaks.md](soaks.md),
and later runs in [independent-checks.md](independent-checks.md).

| | symptom | cause | fix |
| --- | --- | --- | --- |
| 5 | A coordinator stayed down for 30 s after its disk was full, and a partition then removed the quorum | ZooKeeper called `System.exit`, and the shutdown hook timed out | It halts, and was gone within 0.4 s in run D. There is no regression test |
| 6 | With its clock 3 days behind, a machine started no process and accepted no connection | Certificates were valid from one day before their creation | They are valid from 1970. `TlsTransportTest.certificatesAreValidOnClockThatWasReset` |

## Also observed

- **Two of five machines cut off together** stalled ranges until the partition ended, 12 s later. A log with two replicas on
  them cannot be fenced.
- **ZooKeeper logs `First digest mismatch`** after a follower rejoins. Two comparisons of all records found no difference.
  It was later shown to be a [false alarm](../decisions/coordination-reads-and-failover.md#a-false-alarm-and-what-it-turned-up).
