# Backups of a chained replica go wrong beside processes of 0.4.0

**Found by** an independent model tester of the refusal of incomplete backups, on real processes. Neither form shows once every process is upgraded. The manual states both, and neither has a fix or a test.

- A replica that was created behind one of 0.4.0 never gets a `complete_until`, so its backups are refused. The error advises waiting or a promotion, where the remedy is to upgrade the middle cluster. Accepting them would be a guess, because the middle replica may be copying.
- With a new master and region servers of 0.4.0, the second replica's snapshot is accepted while the first copies again after a relaxed age limit. It had 0 of 150,000 rows. Those region servers ignore the origin's progress.
