package io.regionstore.regionserver;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.log.LogService;
import io.regionstore.log.WriteAheadLog;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.protocol.ShardStatus;
import io.regionstore.region.RegionHost;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers a shard with the master, and again whenever its log is fenced, until it drains. */
final class ShardMembership {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMembership.class);

  private sealed interface State {}

  private record Unregistered() implements State {}

  /** The master has assigned an id, whose log is being created. */
  private record Joining(long serverId) implements State {}

  private record Joined(Incarnation incarnation) implements State {}

  private final ProcessContext process;
  private final MasterConnection master;
  private final LogService logService;
  private final BooleanSupplier isDraining;
  private final Supplier<CompletableFuture<Void>> policyRefresh;
  private final Function<WriteAheadLog, Incarnation> incarnationFactory;
  private State state = new Unregistered();
  private boolean isRegistering;
  private long registrationId;

  /** The id of the last registration that has succeeded, or 0. */
  private long lastServerId;

  ShardMembership(
      ProcessContext process,
      long firstRegistrationId,
      MasterConnection master,
      LogService logService,
      BooleanSupplier isDraining,
      Supplier<CompletableFuture<Void>> policyRefresh,
      Function<WriteAheadLog, Incarnation> incarnationFactory) {
    this.process = process;
    this.master = master;
    this.logService = logService;
    this.isDraining = isDraining;
    this.policyRefresh = policyRefresh;
    this.incarnationFactory = incarnationFactory;
    registrationId = firstRegistrationId;
  }

  /** Returns null unless the shard has joined. */
  @Nullable Incarnation findIncarnation() {
    return state instanceof Joined(Incarnation incarnation) ? incarnation : null;
  }

  void joinCluster() {
    state = new Unregistered();
    if (!isDraining.getAsBoolean()) {
      Futures.logFailure(
          Futures.retry(
                  process.environment(),
                  failure -> !isDraining.getAsBoolean(),
                  this::createIncarnation)
              .thenAccept(this::startHost),
          "Joining the cluster");
    }
  }

  /** Returns the present incarnation, or throws unless that is {@code serverId} and has joined. */
  Incarnation getIncarnation(long serverId) {
    return switch (getIncarnationState(serverId)) {
      case JOINED -> ((Joined) state).incarnation;
      case JOINING -> throw createJoiningException();
      default ->
          throw new StoreException(
              ErrorCode.NOT_FOUND, "this server is not incarnation " + serverId);
    };
  }

  ShardStatus.Incarnation getIncarnationState(long serverId) {
    return switch (state) {
      case Joined(Incarnation incarnation) when incarnation.log().getLogId() == serverId ->
          ShardStatus.Incarnation.JOINED;
      case Joining(long joiningId) when joiningId == serverId -> ShardStatus.Incarnation.JOINING;
      // A heartbeat can overtake the response to the registration.
      case Unregistered _ when isRegistering && serverId != lastServerId ->
          ShardStatus.Incarnation.JOINING;
      default -> ShardStatus.Incarnation.ENDED;
    };
  }

  RegionHost getHost(long serverId) {
    return getIncarnation(serverId).host();
  }

  StoreException createJoiningException() {
    return new StoreException(ErrorCode.UNAVAILABLE, process.name() + " is joining the cluster");
  }

  private CompletableFuture<WriteAheadLog> createIncarnation() {
    state = new Unregistered();
    RegisterRequest request =
        RegisterRequest.newBuilder()
            .setName(process.name())
            .setAddress(process.address().toString())
            .setShardIndex(process.address().shardIndex())
            .setRequestId(registrationId)
            .build();
    isRegistering = true;
    return master
        .call(ClusterMethods.REGISTER, request)
        .whenComplete((response, failure) -> isRegistering = false)
        .thenCompose(
            response -> {
              state = new Joining(response.getServerId());
              lastServerId = response.getServerId();
              registrationId++;
              // No change of rights before the registration has waited for this incarnation.
              return policyRefresh
                  .get()
                  .thenCompose(_ -> logService.createLog(response.getServerId()));
            });
  }

  private void startHost(WriteAheadLog log) {
    LOGGER.info("Joined the cluster as incarnation {}", log.getLogId());
    state = new Joined(incarnationFactory.apply(log));
    Futures.logFailure(
        log.awaitFenced()
            .thenRun(
                () -> {
                  LOGGER.info("The log of incarnation {} is fenced or closed", log.getLogId());
                  joinCluster();
                }),
        "Rejoining the cluster");
  }
}
