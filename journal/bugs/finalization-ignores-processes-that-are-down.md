# `upgrade finalize` ignores outdated processes that are down

**Found by** an independent model tester, on real processes.

**How it showed.** A file server of 0.3.0 and a gateway of 0.4.0-rc1 were down. Neither was listed as outdated, and the finalization succeeded.

**Cause.** A process that was down counted only if it had registered its release, or was a coordinator. Gateways and processes of 0.3.0 register none.

**Fix.** Every listed process counts, and is outdated if its release is unknown. The registry of nodes keeps a gateway's last release, so that a stopped gateway of the new release blocks nothing.

**Cost.** Gateways that stopped under an earlier release must be declared lost before the finalization.

**Tests.** `UpgradeTest#countsGatewayThatIsDownWithItsLastRelease` and `#refusesFinalizationForDownNodeThatNeverRegistered`.
