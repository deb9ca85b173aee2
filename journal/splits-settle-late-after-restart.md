# After a restart with 40,000 regions, splitting ranges served late

An independent model tester killed every process during 32 splits, with 779,000 file references. On 8 CPUs, 17 of those ranges served after over 30 s, and the last after 39 s.

**Cause.** A dead server's regions were taken over in batches by id. Each record is committed twice through the master's event loop, so the last batch opens late.

**Fix.** If a server's regions need several takeovers, those in the split journal go first, with those that clients have looked up last. Lookups cover a split that has no journal record yet,
and merges. Region servers report them in heartbeats. If the server had a split in transition, these regions get a takeover to themselves, and the others wait until they serve, with a timeout of 3 s.

**Failed attempt.** Putting those regions at the head of a full batch did not help: its claims queued behind the commits of the later takeovers.

**Measured,** once, on 4 CPUs of a busy machine. The first takeovers had 32 regions. The master became active after 27.4 s, and the first range served after 30.1 s. Another server's bulk takeover then
saturated the master, it failed over, and the last range served after 79 s. Bulk takeovers now also wait for the priority regions of other servers.

With that change, the tester's script passed its one run on 8 CPUs, which a build shared, with 750,122 references. The 32 ranges served after 14.2 to 26.5 s, without a failover, and `cluster start` returned after 40.1 s.
With G1, the master became active 8.2 s after it had claimed its term. The tester had measured 7 to 9 s with the serial collector.

**Cost.** With a split in transition, one more replay of the log, and a later start for the other regions.

**Remains.** The master loads all metadata before any takeover, which took 13 to 18 s on 4 CPUs, and a bulk takeover of this size can cause a failover on few CPUs. The tester's script has not passed on 4 CPUs, and no test in CI has its size.

**Test.** Both cases of `TakeoverPrioritiesTest` failed without the fix.
