# Raising an age limit returned rows that reads had omitted

An independent model tester raised an age limit while rows expired continuously. Scans during the call omitted 2 to 24 rows that later scans returned, with no fault.

## Cause

The master dates the old rule's retirement at its commit. Servers apply that rule at their present time until a heartbeat brings the change, so cells that expire in between return.

## Fix

`ReadSuspender` first marks the schema, and servers reject the table's reads and updates. The master commits once every server has the mark or is fenced, or after 2 s.

| rejected by reading | reason |
| --- | --- |
| Date the retirement in the future | Cells disappear before their age limit, and a late server still returns some |
| Stop the table's clock instead of its reads | A read returns a cell past the old limit, which the commit then expires |
| Suspend writes too, as a first draft did | Puts do not depend on what has expired |

## Cost

The table's reads wait for two propagations of the schema, and for a master failover if one falls between them. Cells that reach the old limit in up to 2 s after the call's start expire.

## What remains

A server that gets no heartbeat, and is not fenced within those 2 s, still omits cells that return. It cannot know of the call, and must serve reads without a master.
Once it has omitted a cell, that cell either returns or is lost. Waiting without a timeout would lose every cell that expires during the outage, although the
operator has asked to keep it, so the cell returns.

## Test

`SchemaFencingTest.rowThatAScanOmitsDuringRelaxationDoesNotReturn` failed without the fix. `rowThatAnUnfencedServerOmitsDuringRelaxationDoesNotReturn` shows the remainder, and is expected to fail.
