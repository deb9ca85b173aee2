# With TLS, an open console stays on an error page

Found by an independent model tester. Open.

- Symptom: Both masters restarted without a coordinator quorum. The console became a 503 page, and stayed so after the recovery.
- Cause, from reading the code: console.js navigates once `/health/live` responds. `HttpSecurity.findRejection` then returns a plain-text 503 without a refresh.
- Candidate fix, not yet tried: send `Refresh: 2` with each 503.
- Test, tagged `expected-failure`: `HttpEndpointTest.unavailableResponseRequestsRefresh`. It checks the header, without TLS or a browser.
