package io.regionstore.fileservice.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileCallRelay;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The path from this process to one file server: direct, or through another file server as a {@link
 * FileCallRelay}. A relay is used only if it has reached the server while a simultaneous direct
 * probe has not, so a server that is merely slow gets none.
 *
 * <p>Calls on a new path can overtake those on the old one, as on a replaced connection.
 */
final class ServerRoute {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerRoute.class);
  private static final int CANDIDATES_PER_SEARCH = 4;

  private final ProcessContext context;
  private final Supplier<List<RemoteServer>> peerSupplier;
  private Transport transport;
  private @Nullable Address relayAddress;
  private CompletableFuture<Void> search = Futures.completedVoid();

  ServerRoute(ProcessContext context, Supplier<List<RemoteServer>> peerSupplier) {
    this.context = context;
    this.peerSupplier = peerSupplier;
    transport = context.transport();
  }

  Transport getTransport() {
    return transport;
  }

  boolean isRelayed() {
    return relayAddress != null;
  }

  /**
   * Takes the outcome of a probe of {@code target} on the present path, and searches for a better
   * path unless the direct one works. Runs {@code changeListener} if it finds one.
   */
  void recordProbeOutcome(Address target, @Nullable Throwable failure, Runnable changeListener) {
    if (!search.isDone() || (!isRelayed() && !isUnreachable(failure))) {
      return;
    }
    var workingRelays = new ArrayList<Address>();
    var relayedProbes = new ArrayList<CompletableFuture<Void>>();
    if (failure == null) {
      workingRelays.add(requireNonNull(relayAddress));
    } else {
      for (Address candidate : chooseCandidates(target)) {
        Transport relayed = FileCallRelay.createRelayedTransport(context.transport(), candidate);
        relayedProbes.add(sendProbe(relayed, target).thenRun(() -> workingRelays.add(candidate)));
      }
    }
    search =
        sendProbe(context.transport(), target)
            .exceptionallyCompose(
                directFailure ->
                    // A refusal overtakes the relays, and the server may start before they probe.
                    StoreException.getCode(directFailure) == ErrorCode.CONNECTION_REFUSED
                        ? Futures.awaitEnd(Futures.awaitAll(relayedProbes))
                            .thenCompose(
                                _ ->
                                    workingRelays.isEmpty()
                                        ? failedFuture(directFailure)
                                        : sendProbe(context.transport(), target))
                        : failedFuture(directFailure))
            .handle((_, directFailure) -> isUnreachable(directFailure) && !workingRelays.isEmpty())
            .thenAccept(
                needsRelay -> {
                  Address newRelayAddress = needsRelay ? workingRelays.getFirst() : null;
                  if (!Objects.equals(newRelayAddress, relayAddress)) {
                    changePath(target, newRelayAddress);
                    changeListener.run();
                  }
                });
  }

  private void changePath(Address target, @Nullable Address newRelayAddress) {
    relayAddress = newRelayAddress;
    if (newRelayAddress == null) {
      LOGGER.info("calls to the file server at {} are direct again", target);
      transport = context.transport();
    } else {
      LOGGER.warn(
          "the file server at {} is unreachable, so {} relays the calls to it",
          target,
          newRelayAddress);
      transport = FileCallRelay.createRelayedTransport(context.transport(), newRelayAddress);
    }
  }

  private List<Address> chooseCandidates(Address target) {
    List<Address> candidates =
        peerSupplier.get().stream()
            .filter(peer -> peer.isResponsive() && !peer.isRelayed())
            .flatMap(peer -> peer.getAddress().stream())
            .filter(address -> !address.equals(target))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(candidates, context.environment().getRandom());
    return candidates.stream().limit(CANDIDATES_PER_SEARCH).toList();
  }

  private static CompletableFuture<ServerStatus> sendProbe(Transport transport, Address target) {
    return transport.call(
        target, FileMethods.PROBE, NoContent.getDefaultInstance(), RemoteServer.PROBE_TIMEOUT);
  }

  /** A rejected certificate shows that the path works, but a refusal may be a firewall's. */
  private static boolean isUnreachable(@Nullable Throwable failure) {
    return failure != null && Futures.isTransient(failure);
  }
}
