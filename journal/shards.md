# Several event loops in one region server

## Problem

Three region servers have three event loops. On 8 cores they capped the write rate with cores idle, read-only workloads used 3 cores,
and five processes did worse than three.
