# After many retention changes, one scan gets servers declared dead

An independent model tester changed an age limit 500 times, and counted 10,000 older rows. The count failed, and one owner after another was declared dead.

**Cause.** A read merged and copied each row once per retired rule, and a page did not count that work.

**Fix.** A rule removes only the oldest versions of a column, so a sequence of rules equals their union. `RetiredRuleCombiner` turns all rules between two writes of
a row into one, whose evaluation is logarithmic in their number. The remaining merges count toward the page, and over 8 MiB of them are announced as a long step.

**Result.** After 5,000 changes, the count took 2 s, and no server was declared dead.

A row that was written between every two changes was still merged once per change. That had [a fix of its own](get-after-retention-changes-stops-region-servers.md).

**Test.** `RetiredRulesTest`.
