# Sending the cluster map to 600 servers

Every region server holds all locations, so the master sends servers times regions of them: 24 million
for 600 servers and 40,000 regions. Everything worked with 60 servers. The set-up is in
[scaling-0.1](../measurements/scaling-0.1.md); each figure here is one run, and the master's network was a
user-space tunnel.

## Creating a table deposed the master

Two tables of 20,000 regions were created on 600 servers. Only snapshots had a bound in flight, so the
master encoded this *change* 600 times in one turn of its loop, and the standby took over. The successor
then sent a snapshot to each server, five at a time, and was still refusing to open regions for lack of
the schema 44 s later. Both calls failed after 30 s.

Locations now travel as zlib blocks that are encoded when they are published, and one bound of 8 MiB
covers all updates. The same two calls then succeeded, in about 15 s. A snapshot stays cached while the
history reaches back to it. It is sent with the later changes in the same message, because a server that
served from the older snapshot for one round trip could use a schema whose change had been acknowledged.

## Failover

Versions count within a term, so a new master used to send everybody a snapshot. A map now has a digest,
the exclusive or of hashes of (region id, epoch) and (table id, schema version), which costs O(1) per
change. A server whose digest equals the new master's first gets only the later changes. This was written
before the first failover at 600 servers, so its gain alone was not measured. The forced failover above
shows the cost without it or the blocks. With both, a killed master's successor was active after 4.2 s, of
which 3.7 s were its activation.

## Cold start

All 625 processes were killed and started again, with 40,090 regions.

| change | all regions online | what went wrong |
| --- | --- | --- |
| blocks and digest only | 112 s | 600 takeovers in one turn got the master deposed. Servers without a map refused their regions, and each refusal asked for a new report: 29,657 refused requests in 33 s shared the master's link with the maps that they were waiting for |
| + schemas before the map, no early report while a schema is missing, 1,000 takeovers a round | 97% at 26 s, the rest after more than 42 s | 65 healthy servers were declared dead in the first 42 s, and more until 69 s |
| + silence excused during a large update | 41 s | No server was declared dead. The master was deposed once, while another benchmark used 3 of its machine's 8 cores |

The first guess was that 40,000 single-region commits would limit a cold start. They did not: in the second
run, 39,000 regions opened within 4.2 s.

Not tried: giving the map only to the 64 servers that clients ask, which would make refusals elsewhere
carry no location, and passing it from server to server. One of them is needed for 400,000 regions on 600
servers.

## 400,000 regions

On 48 servers, one table of 400,000 regions made the masters alternate until the test ended after 2 minutes.
Activations took 16 s, 11 s, and then more than the fixed limit of 20 s, at which a master resigns. That limit now
doubles with each of a process's terms until a master is stable, as the standby's timeout does.

These changes were then made together, so their gains alone are unknown.

| cost on an event loop | now |
| --- | --- |
| Replaying up to 128 MiB of metadata log | The metadata region flushes at 16 MiB or less |
| Indexing the rows, building the map and compressing a snapshot | On a background thread. The history is trimmed only once a newer snapshot exists, so sending one never waits |
| A region server applying a snapshot | It builds a second map in the background, and swaps |
| One commit per opened region | One per 256, one at a time per server |
| A report of every region every second | At most 50,000 regions a second |
| A group commit, or the drop of a table, of any size | Bounded transactions |

Eight tables of 50,000 regions were then created in 21 s with no change of master, and two activations took 4.0 and 3.8 s. With 70,000 regions that had files, on 600 servers, an activation
took 4.3 s; it has not been profiled. Their cold start took 38 s: 20 s until a master was active, 8 s for the takeovers, and the rest for replays.

Keeping the map as compressed pages on the region servers would save most of its memory, and was not needed.
