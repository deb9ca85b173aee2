# Followers and the health policy on five machines

**Question.** Log followers, the standby master and the health policy were built and tuned on one machine. There, a round trip takes
microseconds, all processes pause together, and a power loss keeps unsynced writes. Do the stalls of 500 ms and 1 s hold when
each machine has its own kernel, network delay and stolen CPU time? Does a healthy machine get fenced, and does a real power loss lose a row?

The smallest cluster that answers it has five server machines, since two survivors of three cannot drain a backlog, and one generator.
