# An earlier `end_time` moved a change token back

An independent model tester resumed a partition of several regions with an `end_time` below a change that it had already read. The call's tokens returned that change a second time.

**Cause.** At the end of a page, the gateway set the region's cursor to just after the end time, even if the request's token was beyond it.

**Fix.** `advanceToken`, through which every cursor of a call moves, never lowers one.

**Cost.** One comparison per cursor and change. Not measured.

**Test.** `ChangeStreamCallTest.keepsTokenThatIsBeyondEndTime`.
