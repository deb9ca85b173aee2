# The control plane at ten times the design point

## Problem

At 600 servers the master's event loop was 85% busy, mostly with listings and reports, and splits waited for it. A failover with 400,000 regions extrapolated to 25 s.
[`bench control-plane`](../measurements/ten-times-the-design-point.md) was written to measure that size.

## Runs

Each row is one run of 30 s. Other programs loaded the machine's other CPUs, a profiler sampled the masters, and stolen time was not recorded.
The first row shared 12 CPUs with the light servers, and the others had 6 each, so part of that step is not the code's.

| code | split stall p99, ms | loop busy; its CPU time | longest commit in a handover; after a kill, ms |
| --- | --- | --- | --- |
| [Standby](standby-master.md), commits of changed files, listings off the loop | 193 | 85%; 57% | The successor blocked its loop for 2.4 s, and lost its term |
| Also at most 160 heartbeats a round, shared probes, first reports in turns, and schema snapshots for servers without locations | 21 | 53%; 40% | 2,097; the term took 25 s to become active |
| Also readiness after the first backlog, and no pass over the regions in an activation | 27 | 53% | 1,216; 1,208 |

No change was measured alone. The old listing ran only with 40,000 regions, on contended CPUs: the loop was 72% busy, and the stall p99 294 ms.

## Choices

- **Persistent maps** (PCollections) hold the rows and each table's regions. A copy of 400,000 references for each listing, scrape and check would have stayed on the loop.
- **A listing keeps its snapshot, not its pages,** which would be about 28 MB. Stateless pages could overlap after a merge.
- **The log and the table keep whole records.** Encoding and writing them is 7% of the loop's CPU time. Stored changes would break readers of `metadata:row`, and lengthen a cold load.
- **Servers still report all their regions.** In the fleet every region's counters change between two reports, so a report of changes would omit nothing. Applying reports is 4% of the loop's CPU time.

## What went wrong

- A standby counted as ready with its first rows, while 48 s of entries were still queued. The log had dropped some, so its takeover scanned the table.
- First reports in turns made the balancer compare servers with rates to servers without. It now waits for two reports of each. That fix has no test, and followed the runs.
- The master declared light servers dead after 135 ms of silence: 500 event loops share a few CPUs. They now request a longer timeout, so the benchmark says nothing about false verdicts.

## With the file catalog

6 million records of 74 bytes take 2.6 GB of a coordinator's heap. A snapshot has 1.1 GB, and takes 16 s to write and 15 s to load.
That exceeded `coordinator.join-timeout`, and suggested [moving the records](#not-built-sealed-store-files-in-the-metadata) out of ZooKeeper. So the row was measured with them first.

`bench control-plane --catalog --cpus 0-19 --duration 40s` ran once per commit, alone on a machine with 32 cores and one disk. The host withheld 3 and 65 CPU seconds.
The catalog's records, their creations, seals and deletions, the catalog versions' increments, and the master's inventories and sweeps were real. The files were empty, so the file servers had no replicas to list, and they stored no catalog versions for the light servers.

| | `6f0fe6bf` | `6437709c` | target |
| --- | --- | --- | --- |
| Split stall p50; p99 without a fault, ms | 6; 428 | 4; **196** | p99 of 50 |
| Its p99 in the minute after a handover; a kill of the master; a kill of the leading coordinator | 220; 34; 409 | 39; 41; 30 | |
| Longest commit in a handover; after a kill of the master, ms | 1,317; 1,971 | 646; 1,242 | 2,000 |
| The master's loop is busy | 71% | **62%** | 30% |
| Catalog writes without a fault: p50; p99, ms | 12; 164 | 9; 133 | |
| The longest one after the leader's kill, ms | 428 | 365 | |
| That coordinator follows again, s | 85 | 79 | |

Both ended with all 401,000 regions as the servers had them. No change was measured alone, and the second commit also has unrelated failover work.

| commit | change | reason |
| --- | --- | --- |
| Both | A leader adds 20 µs per znode to the join timeout. Above 400,000 znodes, the writes between two snapshots grow with the tree | At 4,000 writes a second, a member would have written snapshots nearly all the time |
| Both | [Group commit](coordinator-group-commit.md). A listing arrives in bounded responses, and fills sorted arrays (`FileTable`) | It had rehashed two tables of 6 million entries on the loop |
| Second | A snapshot is synced every 50 ms while it is written | Stalls of 400 ms occurred in the phase in which a rejoining coordinator stored its snapshot on the shared disk |
| Second | Sweeps and rebalancing compare arrays of ids, off the loop | Millions of short-lived objects survive young collections |
| Second | Probes of the master and the coordinators total at most 500 a second each | They were 2,000. A lost link is now noticed up to 3 s later at this size |
| Second | Commits of flushes, compactions and garbage share a write for up to 8 ms | At first splits waited too, and their stall p50 was 13 ms instead of 4 |
| Second | A second event loop makes the calls to region servers, and the deletions of replicas | It takes 7% of a core |

**Decision: the records stay in ZooKeeper.** A split's commit does not call the coordinators. Failovers and the rejoin work at this size, and the lowest stalls were measured while a coordinator was killed and rejoined.
Moving the records would add their writes, and 1 GB of copying for each standby, to the loop that is already too busy.

**The stall without a fault misses its target, and the cause is not established.** Those 40 s begin 13 s after the 6 million records were created, so the first inventory of them and the coordinators' snapshots probably overlap them.
The three later phases, with 1,150 splits, met it. Masters also pause for young collections of up to 150 ms, but the active one had none above 90 ms in those 40 s.

## The loop misses its target of 30%

Without the catalog and on contended CPUs, it was 63% busy before the last three changes and 67% after them. The host was about a quarter slower in the second run, and liveness probes of busy servers had been added between the two. So **they show no gain there**. The second profile:

| work | % of a core |
| --- | --- |
| Decoding, deciding and indexing 600 commits a second, mostly searches in trees and hash tables | 13 |
| Writing them | 8 |
| Socket writes: liveness probes, responses and appends; pages of listings | 9; 4 |
| Socket reads and waits | 5 |
| Passes over all shards: health, clocks, drains and balancing | 8 |
| Heartbeat responses and reports | 3 |

The commits alone take over 20%, so 30% needs nearly everything else on other threads: the liveness probes, the listings' sockets, and health and reports as a whole.

## Not built: sealed store files in the metadata

It would matter beyond about 10 million files, or if a coordinator's restart of 80 s is too long.

1. ZooKeeper keeps log segments, open files and the metadata region's files, so a start needs no metadata.
2. The commit that introduces a file carries its sealed record, which becomes a row `file/ID`, behind a feature level. The master then deletes the ZooKeeper record. While both exist, the row decides.
3. Repair, rebalancing and erasure coding change the row in a transaction. A file's garbage row carries its locations, and replaces the row.
4. Requests to open regions carry the rows, so reads survive a master outage. A reader with stale locations asks the master.
5. A file server deletes an unlisted replica only on the word of the master, given after a read barrier. `CatalogVersions` goes on covering what ZooKeeper keeps.
6. The standby follows these rows like any others, so a new term reads no catalog. Inventories compare one digest per server and id range, and list only ranges that differ.

The trap is step 2: a repair that changes the ZooKeeper record between the seal and the commit. The master must delete at the version that it copied, and copy again after a conflict.
