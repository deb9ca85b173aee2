# A lowered row size limit rejects a time-range delete

An independent model tester lowered `storage.max-row-size` below the size of a row, and deleted one version. The error said to delete cells from the row.

Under a version limit, `MutationResolver` turns that delete into puts of the remaining versions, and `RowSizeLimit` treated them as growth.
The resolver now passes on whether the request itself sets a cell. The fix has no known cost.

Test: `RowLimitTest.deletesTimeRangeOfRowAboveLoweredLimit`, which failed before the fix.
