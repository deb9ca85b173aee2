# The full size, after the failover and control plane redesigns

**Question.** One machine runs at most 100 region servers, and all of them share its kernel and its pauses. Only more machines can show:

1. whether 600 server processes on 25 machines meet the write, read and split stall targets, now that listings left the master's loop and appends share a host's file server;
2. whether timeouts of about 130 ms fence healthy servers among 600, on hosts with stolen CPU time;
3. how long a machine's power loss, a master failover and a cold start take with 40,000 regions;
4. whether 24 machines hold 800,000 rows/s at a p99 of 100 ms, and scale from 6.

The size is that of the targets: 25 machines of 8 vCPUs, three of 4 for coordinators and masters, five of 4 for generators, and one of 8 for the stale clients.
