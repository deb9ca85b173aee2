# A cluster-wide duration such as `90M` is ignored after the upgrade

An independent model tester suspected it while checking the rejection of `M` as a unit, which caused it.

## Cause

0.4.0 read `90M` as minutes and stored that text. The new parser rejected it, so each process logged a warning and used its default.

## Fix

A stored value keeps the meaning that it had when it was stored. Only new input is rejected.

## Cost

None.

## Tests

`LiveSettingsTest#appliesDurationThatEarlierReleaseStoredWithUppercaseMinutes`
