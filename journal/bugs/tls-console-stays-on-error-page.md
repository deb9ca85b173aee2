# With TLS, an open console stays on an error page

Found by an independent model tester.

- Symptom: Both masters restarted without a coordinator quorum. The console became a 503 page, and stayed so after the recovery.
- Cause: console.js navigates once `/health/live` responds. `HttpSecurity.findRejection` then returns a plain-text 503, which has no script that could retry.
- Fix: each 503 has the header `Refresh: 2; url=<path>`.
- Failed attempt: `Refresh: 2` without a URL passed the unit test, but not the tester's script once its page had a fragment. Chromium then navigates within the page, and sends no request.
- Cost: the refresh drops the fragment, so the console returns with its default selection.
- Test: `HttpEndpointTest.unavailableResponseRequestsRefresh` checks the header. The tester's script, with Chromium, TLS and a fragment, passes.
