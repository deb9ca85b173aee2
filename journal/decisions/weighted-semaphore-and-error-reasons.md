# One weighted semaphore, and typed error reasons

A design review found five byte budgets, and control flow that matched error text. This change has no intended effect on behaviour or speed, and was checked by tests only.

## Budgets

| budget | decision |
| --- | --- |
| The storage engine's two, and the gateway's pool | Replaced by `WeightedSemaphore`. They differed only in thread safety, in the cap on one reservation, and in queues per owner |
| The transport's `MemoryBudget` | Kept. It never waits, takes no lock on the path of each frame, and admits one frame beyond its limit |
| `ReadBudget` | Kept. A request waits while it holds blocks, which a semaphore forbids. It avoids the deadlock by exempting its oldest request, and wakes waiters without granting bytes |

The last two would each have needed a mode of the semaphore with one user.

## Reasons

An error frame has a code and a message. The client of 0.3.0 reads an unknown code as `INTERNAL`, and a server of 0.3.0 closes the connection at an unknown control frame, so neither can carry a reason.
That client also recognizes an expired request and the upload limit by the end of the message. `ErrorReason` therefore treats the suffix as the wire encoding. The transport decodes it once, and callers test the enum.
An opening region and a halt after a rollback are reported in protobuf messages, which now have flags for them.

Text is still matched where another program defines it: the C library's refused connection and broken pipe, the preamble error of 0.3.0, and the JSON parser's errors.
The fault test and the benchmarks also match log lines and the two messages of a refused merge.
