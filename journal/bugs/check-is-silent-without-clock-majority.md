# `check` is silent while puts wait for a clock majority

An independent model tester started half of the hosts after 16 hours. Every put to a table with an age limit failed, and `check` had no warning.

It reported only a time that was unknown, and not one that was a lower bound. It now warns of a lower bound, and of responding hosts that are ahead, and names the unresponsive processes. `clock status` says `confirmed=false` in both. This costs nothing.

Test: `LaggingTimeTest.servesLiveCellsAndWarnsWithoutMajority`.
