# Raising an age limit returned rows that reads had omitted

An independent model tester raised an age limit while rows expired continuously. Scans during the call omitted 2 to 24 rows that later scans returned, with no fault.

## Cause

The master dates the old rule's retirement at its commit. Servers apply that rule at their present time until a heartbeat brings the change, so cells that expire in between return.

## Fix

`ReadSuspender` first marks the schema, and servers reject the table's reads and updates. The master commits only once every server has the mark or is fenced.
After 5 s it removes the mark and fails with `UNAVAILABLE`. A retry waits for the servers before it marks the schema, so it suspends no read while one stays unreachable.

| rejected by reading | reason |
| --- | --- |
| Date the retirement in the future | Cells disappear before their age limit, and a late server still returns some |
| Stop the table's clock instead of its reads | A read returns a cell past the old limit, which the commit then expires |
| Suspend writes too, as a first draft did | Puts do not depend on what has expired. That was [wrong for some](put-during-relaxation-is-expired.md) |

## The first fix was incomplete

| gap | fix |
| --- | --- |
| It committed after 2 s regardless, to keep the cells that expire during an outage. A server that was cut off and not fenced still omitted cells that returned | The change fails without effect |
| A read's barrier started at its arrival. A read that waited for a block could resume on a fenced server, apply the old limit after the commit, and succeed | Under an age limit, a read also awaits a barrier that starts after it has run |
| A server that had the mark, but not the commit, erased cells by the old limit when a write rewrote a column or a row | Those writes are rejected retryably during the suspension |

A model-written review of the first fix found the last two. Opening a region and accepting a moved one already required the current schema version.

## Cost

The table's reads wait for two propagations of the schema, for a master failover if one falls between them, and for up to 5 s if a server becomes unreachable.
While any region server is neither reachable nor fenced, no age limit can be relaxed, and cells keep expiring by the old one.
A read of a table with an age limit that had to wait for a block or in the queue takes a second barrier. Its latency has not been measured.

## Tests

These cases of `SchemaFencingTest` failed without their fix:

- `rowThatAScanOmitsDuringRelaxationDoesNotReturn`
- `rowThatAnUnfencedServerOmitsDuringRelaxationDoesNotReturn`, and its variants with an undo snapshot and a master failover
- `relaxationFailsWithoutEffectWhileServerIsUnreachableAndUnfenced`
- `readThatResumesOnFencedServerDoesNotApplyRetiredAgeLimit`
- `suspendedServerErasesNoCellByRetiredAgeLimit`

`rejectsCompactionUnderRetiredAgeLimit` relied on the commit after a timeout. Its owner now loses its heartbeats between the mark and the commit.
