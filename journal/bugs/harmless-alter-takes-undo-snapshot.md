# With a nested rule, every alteration takes an undo snapshot

**Found by** an independent model tester's random test, on real processes. With `max-versions=1&(max-versions=5:max-age=30d)` on one family, adding another one flushed the table and kept an undo snapshot. No data was wrong. Release 0.4.0 has it too.

**Cause.** `DestructiveChanges.retainsAtLeast` is conservative, and did not recognize such a rule as equal to itself.

**Fix.** It compares the rules first. Trying both decompositions would also order more unequal rules, but takes exponential time in their depth.

**Cost.** None.

**Test.** The nested case of `DestructiveChangesTest#ordersRulesByWhatTheyRetain`.
