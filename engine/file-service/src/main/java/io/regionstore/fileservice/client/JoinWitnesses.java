package io.regionstore.fileservice.client;

import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Makes other file servers store evidence of one server's <b>join</b>: its first registration in a
 * cluster that has files, or its return after a declaration of loss. The server takes no new files
 * before that.
 *
 * <p>A {@link ClusterRestartCheck} waits for no server that older coordinators lack or list as
 * lost. A witness syncs a catalog version that follows the join, so it detects such coordinators.
 * Witnesses in two failure domains suffice, if their own joins are complete. So do all servers that
 * are not declared lost, because older coordinators can then delete only from lost disks. Owned by
 * the event loop.
 */
public final class JoinWitnesses {
  private static final int MAX_CONCURRENT_REQUESTS = 4;

  private final ProcessContext context;
  private final Catalog catalog;
  private final Set<String> witnessNames = new HashSet<>();

  /** These are asked again, because their domains count once their own joins are complete. */
  private final Set<String> joiningWitnessNames = new HashSet<>();

  private final Set<String> witnessDomains = new HashSet<>();
  private final Set<String> awaitedNames = new TreeSet<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** The catalog must already have the join of the server {@code context.name()}. */
  public JoinWitnesses(ProcessContext context, Catalog catalog) {
    this.context = context;
    this.catalog = catalog;
  }

  /** Completes once the witnesses suffice. Never fails. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  public String describeWait() {
    return ("it takes no new files until file servers in 2 failure domains have recorded that it has"
            + " joined, and %s have not. Start them, or run `regionstore node declare-lost NAME --yes`"
            + " for those whose disks are lost")
        .formatted(awaitedNames);
  }

  /** Asks the servers that are no witnesses yet, until they suffice. Calls must not overlap. */
  public CompletableFuture<Void> requestWitnesses() {
    return catalog
        .listServerNames()
        .thenCompose(this::askServers)
        .thenRun(
            () -> {
              if (awaitedNames.isEmpty()) {
                completion.complete(null);
              }
            });
  }

  private CompletableFuture<Void> askServers(List<String> registeredNames) {
    var names = new ArrayList<>(registeredNames);
    names.removeIf(name -> name.equals(context.name()) || witnessNames.contains(name));
    names.stream().filter(name -> !joiningWitnessNames.contains(name)).forEach(awaitedNames::add);
    Collections.shuffle(names, context.environment().getRandom());
    return AsyncLoops.forEach(
        context.environment().getEventLoop(),
        names,
        MAX_CONCURRENT_REQUESTS,
        name -> completion.isDone() ? Futures.completedVoid() : Futures.awaitEnd(askServer(name)));
  }

  private CompletableFuture<Void> askServer(String name) {
    var server = new RemoteServer(context, catalog, name, List::of);
    return server
        .loadRecord()
        .thenCompose(
            record -> {
              if (record.getIsDeclaredLost()) {
                awaitedNames.remove(name);
                return Futures.completedVoid();
              }
              return server.probeStatus().thenCompose(_ -> storeEvidence(server));
            });
  }

  private CompletableFuture<Void> storeEvidence(RemoteServer server) {
    if (!server.isOperational()) {
      return Futures.completedVoid();
    }
    ServerStatus status = server.getStatus().orElseThrow();
    String name = server.getName();
    if (status.getIsJoining() && joiningWitnessNames.contains(name)) {
      return Futures.completedVoid();
    }
    return CatalogEpochCheck.checkRecords(catalog, List.of(status))
        .thenCompose(
            versions ->
                catalog.getVersions().incrementVersion(name, requireNonNull(versions.get(name))))
        .thenCompose(version -> server.storeJoinEvidence(version, CatalogEpochCheck.STORE_TIMEOUT))
        .thenRun(() -> addWitness(status));
  }

  private void addWitness(ServerStatus status) {
    awaitedNames.remove(status.getServerName());
    if (status.getIsJoining()) {
      joiningWitnessNames.add(status.getServerName());
    } else {
      witnessNames.add(status.getServerName());
      witnessDomains.add(status.getFailureDomain());
    }
    if (witnessDomains.size() >= FileRecords.WRITE_QUORUM) {
      completion.complete(null);
    }
  }
}
