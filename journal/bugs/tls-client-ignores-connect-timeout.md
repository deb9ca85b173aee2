# With TLS, a client gives up on a paused seed after 2 s instead of `connectTimeout`

**Found by** an independent model tester, who paused the only seed for 3.5 s, and who also suspected that a storm of TLS reconnects may never end.

**Cause.** The transport's fixed connect timeout of 2 s covered the handshake, which needs the server's event loop, and a client's first call is not retried.
The timeout also closed the connection, so a busy server computed handshakes that their clients had abandoned.

**Fix.** The first call is repeated after a connect timeout until `connectTimeout` has passed. Other calls still fail after 2 s, unsent, but the handshake continues for up to 10 s.
A TLS port queues at most 512 connections, so that the wait for a handshake does not grow with the number of clients.

**Cost.** A connection that loses its network during the handshake is replaced after 10 s instead of 2 s.

**Remaining.** The storm was not reproduced, before or after the change.

**Tests.** `HandshakeFailureTest`, and `TlsTransportTest#handshakeOutlivesConnectTimeoutAndSendsNoFailedCall`.
