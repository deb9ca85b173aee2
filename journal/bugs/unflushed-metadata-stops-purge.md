# On low disks, the metadata region's full memtable stopped every commit

An independent model tester left 400 MiB free on each file server, and restarted the region servers of a table with 8 MB of region records.
After the fifth restart, splits and purges timed out, and `check` wrongly reported a missing write quorum.

**Cause.** The metadata region's flush needed an ordinary store file, which file servers reject below `file-server.reserved-space`. Once its memtables reached a tenth of the master's heap, it rejected every commit.

**Fix.** While file servers reject store files, that flush is a spill once the memtables or the log exceed half of their limit. `check` reports commits that wait for a flush, and names the full disks.

**Rejected.** Spilling at every flush would store more versions of each record while no compaction has space.

**Cost.** These spills share the space for replays, as the log that they replace did. Until the threshold, the master still logs a failed flush every 5 s.

**Measured.** On real processes, the split after each of 18 restarts, `check` and the purge succeeded, with 353 MiB still free.

**Without space for spills,** a full memtable still stopped commits, because spills could not use the reserve file. Now the master's probe rejects a split, merge, move or range delete from 85% of the limit,
before its range goes offline. New tables and snapshots are rejected too, and the limit for all other commits doubles.
Raising the limit only when a purge arrives failed: a client first describes the table, and that read waits behind the rejected commit.
The memtables can thus take a fifth of the heap. `purgesWithFullMetadataMemtableWithoutSpillSpace` and `servesReadsOfRangeWhoseCommitCouldFillMetadataMemtable` test this, in the simulation only.

**Takeovers** write each record three times, so those of a large catalog filled the doubled limit too. The master's spills now use the reserve file, down to its last quarter.
They are not limited by their expected size, because a new master does not know how well its rows compress.
`purgesAfterTakeoversHaveWrittenMoreThanDoubledMetadataMemtable` tests this. The two tests above now drop the requests that create store files, since splits alone no longer fill the memtable.

**Cost.** A purge is sure of 12 MiB of the reserve instead of 28 MiB. A spill that does not fit fills the disk briefly at each attempt.

**Measured.** On real processes with filled mounts and a metadata memtable of 1 MiB, the purge after four takeovers succeeded. Before, it timed out.

**What remains.** With less than a quarter of the reserve file, takeovers can still fill the doubled limit. A spill from that quarter could take the space for the purge's own commit.
`purgesAfterTakeoversWithLessThanQuarterOfReserve` is its expected failure.

**Tests.** `FullFileServersTest.commitsMoreThanMetadataMemtableLimitWithoutStoreFileSpace` and `reportsFullMetadataMemtableWithoutSpillSpace` failed before the fix. The second holds the state for 30 s by a lack of space alone, and fails unless space is then freed.
