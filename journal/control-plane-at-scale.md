# The control plane at ten times the design point

## Problem

At 600 servers the master's event loop was 85% busy, mostly with listings and reports, and splits waited for it. A failover with 400,000 regions extrapolated to 25 s.
[`bench control-plane`](../docs/scaling.md#ten-times-the-design-point) was written to measure that size.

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

## The loop misses its target of 30%

Of its CPU time, socket writes are 22%, deciding and indexing 600 commits a second 21%, writing them 12%, the health policy's pass over all shards 5%, and heartbeat responses 5%.
The next steps are a second event loop for the sockets of heartbeats, probes and listings, and one commit for several compactions.

## The file catalog

6 million records of 74 bytes, in ZooKeeper's `DataTree` alone, with a coordinator's compiler options:

| heap | snapshot | writing it | loading it |
| --- | --- | --- | --- |
| 2.6 GB | 1.1 GB | 16 s of CPU time | 15 s |

Both times exceed `coordinator.join-timeout`, so by inference a member that needs a snapshot could not join. **No cluster ran with that catalog.**
One with 900,000 records, 60,000 regions and all processes on 4 contended CPUs had a stall p99 of 317 ms, and about 1 s in the minute after each change of master.
The probable cause is the new term's first inventory, which reads every record on the event loop. A killed leader delayed catalog writes by at most 535 ms.

### Design, not built: sealed store files in the metadata

1. ZooKeeper keeps log segments, open files and the metadata region's files, so a start needs no metadata.
2. The commit that introduces a file carries its sealed record, which becomes a row `file/ID`, behind a feature level. The master then deletes the ZooKeeper record. While both exist, the row decides.
3. Repair, rebalancing and erasure coding change the row in a transaction. A file's garbage row carries its locations, and replaces the row.
4. Requests to open regions carry the rows, so reads survive a master outage. A reader with stale locations asks the master.
5. A file server deletes an unlisted replica only on the word of the master, given after a read barrier. `CatalogVersions` goes on covering what ZooKeeper keeps.
6. The standby follows these rows like any others, so a new term reads no catalog. Inventories compare one digest per server and id range, and list only ranges that differ.

The trap is step 2: a repair that changes the ZooKeeper record between the seal and the commit. The master must delete at the version that it copied, and copy again after a conflict.
