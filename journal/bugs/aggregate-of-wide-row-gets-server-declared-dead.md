# An aggregate of a wide row got every region server declared dead

An independent model tester aggregated 32 JSON fields of a row with a million versions. The event loop stalled for over 8 s, and the client's retries did the same to each next owner.

**Cause.** A row was aggregated in one step, which parses each value once per input. Its cost was counted afterwards.

**Fix.** `PageAggregator.addRow` refuses a row whose bytes times the inputs of one column exceed 1 MiB. The page ends before it, and the next page aggregates it alone in the queue of costly filters. Runs of plain rows have the same bound.
A row with over 8 million numbers to parse is rejected.

**Wrong guess.** The first limit was 32 million, which admitted the tester's row. No server stalled, but on four busy CPUs the call failed after its 30 s with no result.

**Cost.** Each such row takes a page and a copy of its cells. Not measured.

**Tests.** `PageCostTest.leavesEventLoopBeforeAggregatingCostlyRow` and `aggregatesEachRowOnceAroundCostlyRows`.
