package io.regionstore.master.membership;

import io.regionstore.master.term.MasterTerm;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Lets a change of the cluster map wait until the region servers have it. */
final class SchemaBarrier {
  /** Above the longest failure timeout with default settings. */
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(20);

  private final MasterTerm term;
  private final ServerRegistry registry;
  private final MapWaiters locationWaiters = new MapWaiters(this::isPropagated);
  private final MapWaiters schemaWaiters =
      new MapWaiters(mapVersion -> streamOutdatedServerIds(mapVersion).findAny().isEmpty());
  private final MapWaiters liveSchemaWaiters =
      new MapWaiters(mapVersion -> streamOutdatedLiveServerIds(mapVersion).findAny().isEmpty());

  SchemaBarrier(MasterTerm term, ServerRegistry registry) {
    this.term = term;
    this.registry = registry;
  }

  /** See {@link ServerMonitor#awaitMapPropagated}. */
  CompletableFuture<Void> awaitSchemas(long mapVersion) {
    return term.applyTimeout(
        schemaWaiters.addWaiter(mapVersion),
        PROPAGATION_TIMEOUT,
        () ->
            new StoreException(
                ErrorCode.OUTCOME_UNKNOWN,
                "the schema change is committed, but serverIds=%s lack it and are not fenced yet"
                    .formatted(streamOutdatedServerIds(mapVersion).limit(10).toList())));
  }

  /** See {@link ServerMonitor#awaitMapOnLiveServers}. */
  CompletableFuture<Void> awaitLiveSchemas(long mapVersion) {
    return term.applyTimeout(
        liveSchemaWaiters.addWaiter(mapVersion),
        PROPAGATION_TIMEOUT,
        () ->
            new StoreException(
                ErrorCode.UNAVAILABLE,
                "serverIds=%s have not confirmed mapVersion=%d, and are not declared dead yet"
                    .formatted(
                        streamOutdatedLiveServerIds(mapVersion).limit(10).toList(), mapVersion)));
  }

  /** See {@link ServerMonitor#awaitLocationsPropagated}. */
  CompletableFuture<Void> awaitLocations(long mapVersion) {
    return term.bind(locationWaiters.addWaiter(mapVersion));
  }

  /** Must be called when a server has a newer map, has died, or has been fenced. */
  void completeWaiters() {
    locationWaiters.completeWaiters();
    schemaWaiters.completeWaiters();
    liveSchemaWaiters.completeWaiters();
  }

  /** Returns the servers that can acknowledge requests with a map below {@code mapVersion}. */
  private Stream<Long> streamOutdatedServerIds(long mapVersion) {
    return Stream.concat(
        registry.getMapVersionsByUnfencedId().entrySet().stream()
            .filter(entry -> entry.getValue() < mapVersion)
            .map(Map.Entry::getKey),
        streamOutdatedLiveServerIds(mapVersion));
  }

  private Stream<Long> streamOutdatedLiveServerIds(long mapVersion) {
    return registry.getSessions().stream()
        .filter(session -> session.getMapVersion() < mapVersion && registry.mayUseSchemas(session))
        .map(ServerSession::getId);
  }

  private boolean isPropagated(long mapVersion) {
    return registry.getSessions().stream()
        .allMatch(
            session -> session.getMapVersion() >= mapVersion || !registry.mayBeServing(session));
  }
}
