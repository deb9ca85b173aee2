# The cost of a row on a lightly loaded server

## Problem

At 133 rows/s a server, nearly every row is a log commit of its own, and cost 810 to 890 µs. The target is 40% of that.
The profile is flat, and a `HashMap.remove` takes 6 µs in it: every wake-up finds the processor's caches cold. So the cost follows the number of wake-ups and the bytes of code that each touches.

## Design

A lean server sends an append only to the file server on its host, which forwards it to the other two replicas. That server batches for all of the host's logs.

- Each replica still checks its own mount id, incarnation and fence, and the writer still counts two synced replicas. The response has all three acknowledged lengths.
- The writer keeps an append until all three have it. After a failure or 30 ms, it sends the kept appends directly. A replica acknowledges a repeated append once the first is synced.
- It forwards nothing while a direct append is outstanding, so no replica sees a gap, and a paused forwarder stalls one append only.
- A host's logs use two copysets, so a forwarder has at most four peers, and their connections carry several appends per system call.
