# A master that is cut off fences all region servers after its own pause

**Found by** two independent model testers, on real processes.

**How it showed.** The only master reached no region server, and they kept serving. A schema change was waiting, or 1% of an age limit had elapsed. After a pause of the master for 3 s, or as long a loss of its packets to the coordinators, it fenced every server. No table served for the rest of the partition. The form with an age limit was a regression of the fence for paused machines.

**Cause.** [The exception for stopped servers](schema-change-on-cut-off-master-fences-all-servers.md) applied to any server that no coordinator had listed in the last 3 s. That also holds if no coordinator has responded, as after a pause or at the start of a term.

**Fix.** `ServerDiscovery.isStopped` needs evidence: complete lists from most coordinators, requested in the last 3 s, and no recent list with the server. The list of a coordinator that has just started is incomplete, and does not count.

On real processes, the testers' scripts then passed with a pause of the master (twice), its restart, a loss of its packets, and restarts of the coordinators, in one run each.

**Cost.** A master that reaches no region server fences a stopped one only once most coordinators have run for 3 s and have responded. The delay was not measured.

**Test.** `CutOffMasterTest#keepsServersWhileCutOffMasterGetsNoHeartbeatList` fails with the mutant `fence-without-heartbeat-list`, which is the earlier rule.
