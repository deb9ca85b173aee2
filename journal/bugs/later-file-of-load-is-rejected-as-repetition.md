# A load that was never repeated fails halfway

An independent model tester found it while checking the fix of repeated loads, which caused it. With 260 other loads between two files of one load, the second file was rejected, and the table kept 16,273 of 20,000 rows.

## Cause

A region kept only the id of a load whose ranges it had discarded. Any later file with that id looked like a repetition.

## Fix

The summary of discarded loads also keeps the highest end key of each load, and accepts a file that starts at or above it. The keys share 32 KiB, and unfinished loads come first. A shortened key does not work, because the next file starts exactly at the end key. A hash of the key does not survive merges, which need the higher of two keys. A file that is sent out of key order, over 256 loads after a higher one, is still rejected.

## Cost

Up to 32 KiB in the record of a region that has had over 256 loads.

## Tests

`LoadedRangesTest.acceptsNextFileOfLoadWhoseEarlierFilesWereDiscarded`
