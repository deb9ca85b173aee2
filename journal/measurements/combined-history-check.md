# Recorded histories with all new features together

**Question.** Followers, columnar blocks, erasure coding, change streams, backups and bulk loads were each checked alone. Do the promises hold with all of them
at once, under faults and a rolling restart? Does a real power loss, of one machine or of all, lose an acknowledged write? A kill cannot show that, because it keeps the page cache.
And do the stalls that [five machines](failover-on-five-machines.md) showed still exceed their targets after the [failover changes](../decisions/failover-stall.md)?

The smallest cluster that answers the last two has five server machines, as in that earlier run, and one client.
