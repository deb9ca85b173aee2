# A standby is ready while no master is active

An independent model tester killed two coordinators and then the active master. 20 s later the standby's `/health/ready` still returned 200, and `node list` showed it as live.

## Cause

Readiness came from the address in the leader's last response, which the standby kept until it could read the next term from the coordinators.
A region server had the same mistake: it stayed ready while it rejected every request for lack of a quorum of file servers.

## Fix

A response of the leader counts for one `master.failure-timeout`, and a rejected probe ends that at once. A region server is not ready while its read barrier has been outstanding for 2 s.

Clearing the address was rejected. A client may reach a master that the standby cannot, and still needs the address.

## Cost, and what remains

A pause of the active master for over the timeout also makes its standbys unready. An active master without a standby stays ready while the coordinators have no quorum,
and a gateway while the cluster behind it is unavailable.

## Tests

`ReadinessTest`. All four cases failed before the fix.
