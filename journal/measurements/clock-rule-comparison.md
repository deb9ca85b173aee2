# A comparison of the clock rules with those of 0.3.0

[The new rules](../decisions/confirmed-time.md) must lose no cell that 0.3.0 keeps. Most of the old tests had changed with the rules, so they could not show that.

## Method

One program ran the same random histories on the simulated clusters of both releases. A history had two to five events: a jump, a failover, a stop, a power loss,
a suspend or a pause of the virtual machines. Errors were 0, ±2 minutes, ±2 hours, ±16 hours or ±200 days, and downtimes lasted up to 16 hours. A third of the histories had a step delay of 90 s.
After each event it wrote cells with assigned and with explicit timestamps under three age limits, incremented earlier ones, deleted a time range and compacted. Once it relaxed an age limit.
After the final correction it compared the rows with the true time.

| code | histories | with a lost or returned cell | the same histories on 0.3.0 |
| --- | --- | --- | --- |
| Before the fixes below | 572 | 107 | 169 |
| After them | 922 | 78 | 279 |

Real processes ran an upgrade from 0.3.0 with 62,000 cells, a provisional rule change, a snapshot and a backup, and then `bench fleet` at 2,000 rows/s after a power loss.
A checked load with a client of each release ran 31,000 operations through eight clock steps, each with a restart. Neither had a violation.

## Fixed

| trigger | effect | fix |
| --- | --- | --- |
| A backup of 0.3.0 is restored while the clocks are behind its rule change | 9,816 expired cells returned. 0.3.0 has a test against this | The restore is refused. Using the later time would expire live cells after the correction of clocks that were ahead |
| A suspend of over 24 hours while the clocks are behind | It counted as a correction, and later puts expired early. 0.3.0 keeps them | A measured suspend always advances the latest time |
| A time range is deleted under `expireOnAll` while the clocks are behind | An expired version returned, as in 0.3.0 | The check uses the latest time |
| A client outlives a power loss of 10 minutes, and its first response is lost | The id was ahead and rejected, so the outcome was unknown. 0.3.0 returns the result | A write after 2 idle minutes makes a lookup first. Admitting such ids would slow the region's writes for the length of the downtime |
| The only host that has not rebooted starts after the majority | The downtime stayed unconfirmed | The term accepts a late proof |
| An increment depends on a hidden cell | The error came after 30 s, as an overload | Beyond 2 unconfirmed minutes, the rejection has a flag, and the client reports it after 5 s. A first version flagged every such rejection, and failed a write whose retries outlast a short downtime |
| An import reads `20270106080000` as milliseconds, or a date in the year 58985 | The cell hid every later write | The row is rejected |

## Open

- In 12 of the 922 histories, the new code harms a row that 0.3.0 does not. [A later search](clock-regression-search.md) has their kinds. In 11 of them, 0.3.0 harms other rows, and in the last it assigns the same timestamp.
  Mostly, 0.3.0 happened to refuse a write that now gets a timestamp that is behind. These histories have a pause of the virtual machines or a reboot of all hosts, together with a clock error.
  A pause followed by a step back equals a jump and its partial correction.
- The client of 0.3.0 still gets the unknown outcome above.
- One rolling restart on a busy machine left the time unconfirmed. 36 further restarts did not repeat that. The likeliest cause is a vote that ended before any boot clock had answered, which the late proof covers.
