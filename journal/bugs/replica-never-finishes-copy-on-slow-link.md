# On a slow link, a replica's copy never ends

**Found by** an independent model tester, on real processes.

**How it showed.** 96 MB in 96 regions crossed a link of 10 Mbit/s. After 323 s and 412 MB, the replica had 1,100 of 9,600 rows.

**Cause.** Each shard requested 32 pages at once, with a timeout of 10 s. Late responses were discarded, and the retries queued behind them.

**Fix.** A window per source starts at 2 pages, grows with responses within 1 s, and is halved by those above 2.5 s. After such a response, or a timeout and a successful probe, the source's pages get 2 minutes. Only a repeated failure makes the status `failing`.
The same copy now ended after 89 s and 101 MB, on a busy machine.

**Wrong turns.** The first fix gave the long timeout only to the segment that had timed out. On a link that needs over 10 s for one page per host, every segment then lost a page first, which a later run of the test showed.
Other seeds then showed that the client's search for another owner, which starts after 100 ms without a response, took up to 70% of a link of 100 KiB/s. A page on a slow link no longer starts it.
Before all that, both tests first failed with the fix. The simulated transport did not extend a timeout while a response arrived, as the real one does.

**Cost.** An unreachable region server shows in the status after 20 s instead of 10. A row that needs over 2 minutes on the link, which is a client's longest timeout, still fails.

**Tests.** `ReplicaPageFlowTest`: `copiesManyRegionsOverSlowLinkWithoutFailure` and `copiesRowsThatEachNeedLongerThanOrdinaryTimeout`.
