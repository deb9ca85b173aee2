# A large update or selection takes quadratic time to build

**Found by** an independent model tester, at the documented limit of 100,000 rules.

**How it showed.** Building 25,000 and 100,000 increments took 1.0 and 8.1 s, and as many columns of a selection 0.5 and 8.7 s. Running them on a real cluster took at most 0.6 s. The gateway builds its updates in the same way.

**Cause.** Each `with` method copied all earlier elements, to keep the object immutable.

**Fix.** `AppendedList` refers to the earlier list, and is still immutable. Building 100,000 elements now takes 8 and 10 ms. Each time is from one run on a shared machine. The lists of families in `RowMutation` and `TableDefinition` are still copied, since a table has at most 256.

**Cost.** Each iteration of a list with several elements allocates one array. That was not measured.

**Test.** `LargeBuilderTest` counts allocated bytes. Without the fix, each builder allocated 20 GB, against a limit of 200 MB.
