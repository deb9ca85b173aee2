# A true stated time dismisses a real pause

An independent model tester found two regressions of [the dismissal by a stated time](proved-lag-outlasts-clock-correction.md) on real processes. They were in no release.

- Two of three hosts paused for 20 s, and `clock confirm --yes --time` with the true time waited for the paused master. It succeeded, and puts were backdated by 20 s. An acknowledged put expired early.
- The same command succeeded after a pause of 4 s, and puts were backdated by 4 s.

## Cause

The client built its request before it read the clock status, which waited for the whole pause. The stated time had then stood still, like cluster time.
And the master dismissed every lead if the stated time was within 5 s of cluster time, even if it agreed with the lead.

## Fix

The client builds the request after the status response, and adds the elapsed time by its monotonic clock. The master dismisses nothing if the stated time is over 1 s ahead of cluster time.

On real processes, both commands were then refused, and no put under an age limit was backdated (one run each).

## Cost

If the operator's clock is over 1 s ahead of correct hosts, `--time` ends no false pause.

## What remains

The master takes the stated time as that of the request's arrival. So a pause between the sending and the arrival, or before a resend, is still dismissed. The request could carry the master's monotonic time from the status response, and dismiss only earlier leads. That was not tried.
On real processes under load, with the fix, a pause of 10 s that began 2 s after the command started was dismissed, and 95 puts under an age limit were backdated by 10 s (one run). The timing fits this case, but the cause was not traced.
The stated time is also behind by the command's start, and by up to 1 s if it has whole seconds. A pause that exceeds this by under 1 s is still dismissed.

**Tests.** In `PausedHostTest`: `statedTimeThatWaitsForPausedMasterDismissesNoPause`, `statedTimeDismissesNoShortPauseThatItIncludes`, and the expected failures `statedTimeDismissesPauseBetweenSendingAndArrival` and `statedTimeDismissesPauseThatIsShorterThanCommandStart`.
