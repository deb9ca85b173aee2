package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.PortProbeResponse;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tests whether this member reaches the ports on which a peer elects and leads.
 *
 * <p>A probe closes its TCP connection without sending a byte. ZooKeeper's election listener then
 * closes its side before it looks up a server id, with or without TLS, so the members' own
 * connections remain. Confined to the event loop.
 */
final class PeerPortProbe {
  private enum Outcome {
    CONNECTED,
    REFUSED,
    UNREACHABLE
  }

  private final EventLoop loop;
  private final Ensemble ensemble;
  private final Supplier<Optional<Integer>> leaderIndexSupplier;

  /** Concurrent requests share one connection attempt. */
  private final Map<Address, CompletableFuture<Outcome>> attemptsByAddress = new HashMap<>();

  PeerPortProbe(
      EventLoop loop, Ensemble ensemble, Supplier<Optional<Integer>> leaderIndexSupplier) {
    this.loop = loop;
    this.ensemble = ensemble;
    this.leaderIndexSupplier = leaderIndexSupplier;
  }

  CompletableFuture<PortProbeResponse> probePorts(int peerIndex) {
    Address quorumAddress = ensemble.getQuorumAddress(peerIndex);
    Address electionAddress = ensemble.getElectionAddress(peerIndex);
    // This member is connected to its leader, which would take a probe for another follower.
    CompletableFuture<Outcome> quorumAttempt =
        leaderIndexSupplier.get().equals(Optional.of(peerIndex))
            ? CompletableFuture.completedFuture(Outcome.CONNECTED)
            : startAttempt(quorumAddress);
    return quorumAttempt.thenCombine(
        startAttempt(electionAddress),
        (quorumOutcome, electionOutcome) -> {
          var response = PortProbeResponse.newBuilder();
          // Only a leader listens on its quorum port, so a follower's host refuses the connection.
          if (quorumOutcome == Outcome.UNREACHABLE) {
            response.addUnreachablePorts(quorumAddress.port());
          }
          if (electionOutcome != Outcome.CONNECTED) {
            response.addUnreachablePorts(electionAddress.port());
          }
          return response.build();
        });
  }

  private CompletableFuture<Outcome> startAttempt(Address address) {
    return attemptsByAddress.compute(
        address,
        (_, attempt) ->
            attempt != null && !attempt.isDone()
                ? attempt
                : Futures.computeOn(
                    Thread.ofPlatform().daemon().name("port-probe")::start,
                    loop,
                    () -> connectSocket(address)));
  }

  /** Blocks. */
  private static Outcome connectSocket(Address address) {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.host(), address.port()),
          Math.toIntExact(CoordinatorAdmin.PEER_CALL_TIMEOUT.toMillis()));
      return Outcome.CONNECTED;
    } catch (ConnectException _) {
      return Outcome.REFUSED;
    } catch (IOException _) {
      return Outcome.UNREACHABLE;
    }
  }
}
