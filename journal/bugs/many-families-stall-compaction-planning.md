# A table of 256 families stalls its region server

An independent model tester saw flushes time out with 256 families on 160 regions of one shard, and suspected the heap. When this was repeated, a round of one
write per region and a flush grew from 2 s to 14 s within 15 rounds.

**Cause.** It was CPU time: `Retention.findRule` had three quarters of a profile's samples. Planning a compaction searched all families for each family of each file,
and one check planned up to 1,000 regions on the event loop.

**Fix.** The search starts at the index that the family's id implies. One check plans the regions of at most 4 MiB of records.

**Result.** The 15th round took 3 s.

**Cost.** A shard notices a due compaction up to 200 ms later for every 4 MiB of its region records.

**Test.** `RegionIndexTest#endsAStepAtTheLimitOnRecordBytes`. No test covers the time of the search.
