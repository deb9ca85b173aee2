# Without a coordinator quorum, a file whose current record was not loaded was unreadable

A model's review of the documented limits listed this, and two earlier fixes narrowed it. On real processes, a region server was paused while its files were converted to shards, and two coordinators were killed before it resumed. All 8 gets failed after 30 s.

**Cause.** Only the catalog could locate a file. A record was missing after a takeover, or outdated after a change of layout.

**Fix.** If the catalog fails or takes over a second, `FileLocator` asks all responsive file servers for their replicas and shards of the file, and derives a record for reads only.
An id and an offset determine a byte, so no record is needed for correctness. The shard length comes from the shards, and enough of them to decode the file must agree on it. Replicas take precedence over shards, which may be from a rejected conversion.

**Wrong guess.** An earlier entry held that this could not help a server without any record. The readers know the lengths of their files, and never read beyond them.

**Rejected by reasoning.** Asking the master: it may be absent too. Waiting for the records before a region opens: that delays every takeover.

**Cost.** One call to each file server for each such file, also while the coordinators are only slow. In one run of the case above on an overloaded machine, all 81 gets succeeded, and the slowest took 2.7 s. File servers of 0.4.0 lack the call, so their copies are not found.

**Tests.** `DegradedReadTest#readsWithoutCoordinatorsAfterMissedConversion` was the expected failure. `#readsWithoutCoordinatorsAfterMissedChangeOfCode` and `#readsWithoutCoordinatorsAndWithoutRecords` cover the other forms, which were shown only in simulation.
