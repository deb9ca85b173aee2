# Clients and commands never leave a server whose certificate has expired

An independent model tester found it. After the regions had moved and `check` was ok, a running client failed every call to the old owner with `UNAUTHENTICATED`. `security revoke` and directory backups failed if they chose that server.

## Cause

A failed handshake was final for the operation, although it can concern that server alone. The [earlier fix](server-with-expired-certificate-stays-ready.md) covered only lookups.

## Fix

`Failures.isFailureOfServer` treats `UNAUTHENTICATED` from one server like a refused connection, for rows, calls to the master and backup transfers. The commands for rights try their next seed. Only a call to any of several servers reports it as final, once most of them return it. Before, one such server made any outage of the others final.

## Cost

A client whose own certificate is rejected makes one more lookup before it fails. While a region's owner has an expired certificate, operations wait for their timeout instead of failing at once.

## Tests

`HandshakeFailureTest#leavesCachedOwnerWhoseCertificateHasExpired`, `#awaitsSuccessorOfMasterWhoseCertificateHasExpired` and `#outlastsOutageOfAllServersButOneWithExpiredCertificate`. `#reportsOwnExpiredCertificateAtOnce` keeps the prompt failure.
