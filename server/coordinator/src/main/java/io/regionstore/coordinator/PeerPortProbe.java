package io.regionstore.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.PortProbeResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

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

  /** Together with a connection attempt, it is below {@link CoordinatorAdmin#REQUEST_TIMEOUT}. */
  private static final Duration OPEN_TIMEOUT = Duration.ofMillis(1500);

  private final EventLoop loop;
  private final Transport transport;
  private final EmbeddedZooKeeper zooKeeper;
  private final Ensemble ensemble;

  /** Concurrent requests share one connection attempt. */
  private final Map<Address, CompletableFuture<Outcome>> attemptsByAddress = new HashMap<>();

  PeerPortProbe(EventLoop loop, Transport transport, EmbeddedZooKeeper zooKeeper) {
    this.loop = loop;
    this.transport = transport;
    this.zooKeeper = zooKeeper;
    ensemble = zooKeeper.getEnsemble();
  }

  CompletableFuture<PortProbeResponse> probePorts(int peerIndex) {
    Address electionAddress = ensemble.getElectionAddress(peerIndex);
    return reachesQuorumPort(peerIndex)
        .thenCombine(
            startAttempt(electionAddress),
            (reachesQuorumPort, electionOutcome) -> {
              var response = PortProbeResponse.newBuilder();
              if (!reachesQuorumPort) {
                response.addUnreachablePorts(ensemble.getQuorumAddress(peerIndex).port());
              }
              if (electionOutcome != Outcome.CONNECTED) {
                response.addUnreachablePorts(electionAddress.port());
              }
              return response.build();
            });
  }

  /** Prepares this member for a peer's probe. Fails if another program has the port. */
  CompletableFuture<Empty> openQuorumPort() {
    zooKeeper
        .findServingPeer()
        .map(GuardedPeer::openQuorumPort)
        .ifPresent(release -> loop.schedule(CoordinatorAdmin.REQUEST_TIMEOUT, release));
    return completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<Boolean> reachesQuorumPort(int peerIndex) {
    // This member is connected to its leader, which would take a probe for another follower.
    if (zooKeeper.findLeaderIndex().equals(Optional.of(peerIndex))) {
      return completedFuture(true);
    }
    Address address = ensemble.getQuorumAddress(peerIndex);
    return transport
        .call(
            ensemble.getTransportAddress(peerIndex),
            CoordinatorAdmin.OPEN_QUORUM_PORT,
            Empty.getDefaultInstance(),
            OPEN_TIMEOUT)
        .thenCompose(_ -> startAttempt(address))
        .thenApply(outcome -> outcome == Outcome.CONNECTED)
        .exceptionallyCompose(
            failure ->
                // A follower of 0.4.0 lacks the method, so its host refuses the connection.
                StoreException.getCode(failure) == ErrorCode.UNAVAILABLE
                    ? startAttempt(address).thenApply(outcome -> outcome != Outcome.UNREACHABLE)
                    : completedFuture(false));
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
