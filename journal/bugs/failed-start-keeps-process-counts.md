# A failed start kept its raised process counts

An independent model tester let `cluster start --region-servers 6 --gateway` fail. Every later start launched those processes, and counts cannot shrink.

**Cause.** The restored definition kept every added process, since it might have stored data. Region servers and gateways store none.

**Fix.** Only added processes with a data directory stay. A failed first start also keeps the default masters and region servers, without which the stored definition is invalid.

**Cost.** A removed process that had already joined is listed as down until it is declared lost or added again.

**Test.** `ClusterDefinitionTest.failedStartKeepsOnlyTheAddedProcessesThatMayHaveData` failed without the fix.
