# A read of Google's Node client that reached its deadline succeeded with rows missing

An independent model tester paused a region server, and `getRows` with a timeout of 300 ms resolved with 0 of 10 rows.

**Cause.** At a deadline, gRPC's Java server resets the stream with the code `CANCEL`. The Node client takes that for the end of the rows.

**Fix.** `RequestTracer` removes the timeout header, and `BoundedCall` ends the call with the status `DEADLINE_EXCEEDED`. No timer of gRPC competes with it.
gRPC sends the same reset after a [keepalive timeout](lost-client-machine-blocks-gateway-reads.md) or an internal error, and has no option for it.
So `ResetCodeRewriter` changes the code of every such frame to `INTERNAL_ERROR`, which the client retries.

Six Node streams each ended with an error, in one trial each, when the client paused past the keepalive timeout, the gateway was stopped, and the gateway was killed.

**Wrong guess.** A first test of the keepalive used a stream without a response, and saw the connection close with no reset. The reset showed once responses were pending.

**What remains.** A proxy between client and gateway may send that reset itself.

**Tests.** `sendsStatusAtDeadline` and `closesUnresponsiveConnectionWithoutCancelCode` of `GatewayTimeoutTest` each received `CANCEL` without their part of the fix.
