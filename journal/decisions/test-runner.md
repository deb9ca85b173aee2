# A test run that is fast and never flaky

## Problem

The checks took 11 minutes on 16 loaded cores, and ran 228 simulated schedules there. One run in CI failed in one test, and Maven
then skipped every later module. The slowest tests are at the end of a chain of 12 modules, and Maven starts a module only after the
tests of its dependencies.

## Speed

| change | gain by itself |
| --- | --- |
| Each module's tests in their own Maven, scheduled by `make` | The longest chain is one build and one module. A Maven start costs about 4 s of CPU for each of 22 modules |
| `-XX:ReservedCodeCacheSize=400m` for Maven | A build with Error Prone fell from 188 to 129 s of CPU, and from 72 to 60 s. `-XX:TieredStopAtLevel=1` shrinks the default cache to 48 MiB |
| The static checks beside the tests | Tests start after 15 s instead of 60 s, for 30 s more CPU |
| Servers of the command tests without the optimizing compiler | A cluster's start fell from 48 to 37 s of CPU |

With them, a run from an empty Maven repository took 7 minutes on the same 16 loaded cores, with 1,052 schedules and 30% more tests. On 2 cores
it rose from 18 to 21 minutes, because one job at a time gains nothing from the scheduling.

The table has single runs. Two more changes gained too little: the optimizing compiler for Maven took the same time and 234 s of CPU, and
moving the formatter check out of the build saved 2.5 s. Maven's parallel collector saved about a tenth, but a user's `MAVEN_OPTS` with
another collector would then fail.

A profile of 384 random schedules, at 1.35 s of CPU each, was flat: 22% compilation by the JIT, 10% stack traces of operating errors, 8% the
event queue, which held the timeouts of finished calls, and 7% garbage collection. The job now has no stack traces, purges cancelled events and
uses the parallel collector. Together with the longer run that repays the JIT, a schedule of the whole mix takes 0.7 s. The schedules themselves were not shortened.
Two soaks passed, with 4,098 schedules from seed 0 and 5,000 from seed 10,000. Each test prints a hash of its traces, and three machines printed the same hashes.

## Causes of flaky runs

The tests ran on 2, 8 and 16 cores, beside bursts of CPU load and synced writes, and with their JVMs paused at random for up to 2 s.

| symptom | cause | fix |
| --- | --- | --- |
| Five coordinators elected no leader for 60 s | The test chose ports up to 20,000, and that machine's ephemeral ports start at 16,384. An outgoing connection had taken the next leader's quorum port | `LocalPorts` stays below 16,384, and locks blocks against parallel tests |
| Two security tests failed, in 2 of 4 runs with pauses | A pause caused a master failover or a ZooKeeper timeout | Tests that inject no fault use failure timeouts of 15 s. 24 of 24 such runs then passed |

The first did not recur in 1,040 repetitions, which seemed to rule out the ports. The repetitions had hidden it: their own closed connections
occupied the ephemeral range, so the search chose only lower ports. With a new network namespace and only ephemeral ports, 5 of 20 runs of 12 repetitions failed.

Reading found more, which no run showed: properties without a seed, waits of 10 s, a balancer that could race with a test's move, a copy of directories that
another job writes, and Maven's resumed downloads, which are unsafe in parallel (MRESOLVER-25).
