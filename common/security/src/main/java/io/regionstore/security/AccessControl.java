package io.regionstore.security;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.CallGuard;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.PolicyStore.VersionedPolicy;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's view of who may do what. It keeps a copy of the stored policy, which it refreshes
 * periodically, so that a check is a hash lookup. While the coordinators are unreachable, the last
 * copy stays in force. The event loop writes the copy, and any thread may read it.
 */
public final class AccessControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccessControl.class);

  /** Less than every stored version, so a process that reports it confirms no change. */
  public static final long UNKNOWN_VERSION = -1;

  /** The delay after a failed read. */
  private static final Duration READ_ALLOWANCE = Duration.ofMillis(500);

  /** How long a change waits, beyond the refresh interval, for every process to enforce it. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);

  private record Snapshot(Policy policy, Map<String, ClientRights> rightsByClientName) {}

  private final Environment environment;
  private final Credential credential;
  private final PolicyStore store;
  private final PolicyEnforcers enforcers;
  private final Duration refreshInterval;
  private final Settings settings;
  private volatile @Nullable Snapshot snapshot;

  /** From {@link PolicyCopies}. It is used only while {@link #snapshot} is null. */
  private volatile @Nullable Snapshot recoverySnapshot;

  private volatile LongFunction<@Nullable String> tableNameFinder = _ -> null;

  /** Present once this process has registered, which precedes {@link #snapshot}. */
  private volatile OptionalLong deploymentId = OptionalLong.empty();

  // Confined to the event loop.
  private boolean isRefreshFailing;
  private OptionalLong enforcedVersion = OptionalLong.empty();
  private @Nullable PolicyCopies localCopies;

  public AccessControl(
      Environment environment,
      Settings settings,
      Credential credential,
      CoordinationStore store,
      PolicyEnforcers enforcers) {
    this.enforcers = enforcers;
    this.environment = environment;
    this.credential = credential;
    this.settings = settings;
    this.store = new PolicyStore(store);
    this.refreshInterval = settings.get(SecuritySettings.RIGHTS_REFRESH_INTERVAL);
  }

  /** Starts to refresh the policy, and serves the calls that manage it. Called on the loop. */
  public void start(Transport transport) {
    transport.serve(PolicyMethods.GET_POLICY, _ -> store.readPolicy());
    transport.serve(
        PolicyMethods.CHANGE_POLICY,
        AuditLog.wrapHandler(PolicyMethods.CHANGE_POLICY, this::changePolicy));
    // One read runs at a time, so an older policy never replaces a newer one.
    PeriodicTasks.repeatWithDelay(
        environment.getEventLoop(),
        "refreshing the rights",
        () -> isRefreshFailing ? READ_ALLOWANCE : refreshInterval,
        () -> true,
        this::refreshPolicy);
  }

  /**
   * Makes a coordinator keep and serve a copy of the policy. Called on the loop, before {@link
   * #start}.
   */
  public void servePolicyCopy(Transport transport, Path dataDirectory) {
    var copies = new PolicyCopies(environment, dataDirectory);
    localCopies = copies;
    transport.serve(PolicyCopies.GET_POLICY_COPY, _ -> copies.readCopy());
  }

  /** Reads the coordinators' copies until the policy itself has been read. Called on the loop. */
  public void startFetchingPolicyCopies(Transport transport) {
    PeriodicTasks.repeatWithDelay(
        environment.getEventLoop(),
        "fetching the copies of the rights",
        () -> READ_ALLOWANCE,
        () -> snapshot == null,
        () ->
            PolicyCopies.fetchCommonGrants(
                    transport, settings.get(CoordinatorSettings.COORDINATORS))
                .thenAccept(
                    policy ->
                        recoverySnapshot = policy.map(AccessControl::createSnapshot).orElse(null)));
  }

  /** Sets how a process that hosts user tables names a table id. It runs on the event loop. */
  public void setTableNameFinder(LongFunction<@Nullable String> finder) {
    tableNameFinder = finder;
  }

  /**
   * Returns the version of the policy that this process enforces, and as a coordinator has also
   * copied. In other roles it becomes {@link #UNKNOWN_VERSION} after a failed refresh, because the
   * coordinators may have returned to a copy, in which that version denotes another policy. Once
   * present, it stays present. Called on the loop.
   */
  public OptionalLong getEnforcedVersion() {
    return localCopies == null ? enforcedVersion : localCopies.getDurableVersion();
  }

  /** Returns the id of the cluster whose policy this process enforces, once it has registered. */
  public OptionalLong getDeploymentId() {
    return deploymentId;
  }

  public boolean hasReadPolicy() {
    return snapshot != null;
  }

  /** See {@link PolicyEnforcers#deregisterProcess}. Called on the loop. */
  public CompletableFuture<Void> deregisterProcess() {
    return deploymentId.isPresent() ? enforcers.deregisterProcess() : Futures.completedVoid();
  }

  public Credential getCredential() {
    return credential;
  }

  /** Returns the holder of {@code certificate}, which a handshake has verified. */
  public Caller identifyCaller(X509Certificate certificate) {
    return credential.isServerCertificate(certificate)
        ? new Caller.Server()
        : new Caller.Client(
            this,
            CertificateNames.getCommonName(certificate),
            certificate.getNotAfter().toInstant());
  }

  /** Returns the guard of a connection whose peer holds {@code certificate}. */
  public CallGuard createGuard(X509Certificate certificate) {
    return switch (identifyCaller(certificate)) {
      case Caller.Server _ -> CallGuard.UNRESTRICTED;
      case Caller.Client client ->
          new ClientGuard(client, tableId -> tableNameFinder.apply(tableId));
    };
  }

  ClientRights getRights(Caller.Client client) {
    return getRights(client, snapshot);
  }

  private ClientRights getRights(Caller.Client client, @Nullable Snapshot current) {
    if (environment.getWallClockMicros() / 1_000 > client.expiry().toEpochMilli()) {
      throw new StoreException(
          ErrorCode.UNAUTHENTICATED,
          "the certificate of client '%s' expired at %s".formatted(client.name(), client.expiry()));
    }
    if (current == null) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the server has not yet read the rights from the coordinators");
    }
    ClientRights rights = current.rightsByClientName().get(client.name());
    if (rights == null) {
      throw new StoreException(
          ErrorCode.PERMISSION_DENIED,
          "permission denied: client '%s' has no rights in this cluster".formatted(client.name()));
    }
    return rights;
  }

  ClientRights getRecoveryRights(Caller.Client client) {
    Snapshot copy = recoverySnapshot;
    // A copy may lack a recent grant, so a client that it does not name gets a retryable error.
    return snapshot == null && copy != null && copy.rightsByClientName().containsKey(client.name())
        ? getRights(client, copy)
        : getRights(client);
  }

  private CompletableFuture<Policy> changePolicy(PolicyChange change) {
    return store
        .changePolicy(change)
        .exceptionallyCompose(this::awaitEarlierChange)
        .thenCompose(changed -> awaitEnforcement(changed).thenApply(_ -> changed.policy()));
  }

  /** A repeated revocation reports the absence of its grant only once no process enforces it. */
  private CompletableFuture<VersionedPolicy> awaitEarlierChange(Throwable failure) {
    return StoreException.getCode(failure) == ErrorCode.NOT_FOUND
        ? store
            .readVersionedPolicy()
            .thenCompose(this::awaitEnforcement)
            .thenCompose(_ -> failedFuture(failure))
        : failedFuture(failure);
  }

  private CompletableFuture<Void> awaitEnforcement(VersionedPolicy policy) {
    return enforcers.awaitVersion(policy.version(), refreshInterval.plus(CONFIRMATION_TIMEOUT));
  }

  private CompletableFuture<?> refreshPolicy() {
    return (deploymentId.isPresent()
            ? Futures.completedVoid()
            : enforcers.registerProcess().thenAccept(id -> deploymentId = OptionalLong.of(id)))
        .thenCompose(_ -> store.readVersionedPolicy())
        .thenAccept(
            current -> {
              adoptPolicy(current.policy());
              enforcedVersion = OptionalLong.of(current.version());
              if (localCopies != null) {
                localCopies.writeCopy(current);
              }
            })
        .handle(
            (_, failure) -> {
              if (failure != null && !isRefreshFailing) {
                LOGGER.warn("Cannot refresh the rights: {}", Futures.unwrap(failure).getMessage());
              }
              isRefreshFailing = failure != null;
              if (isRefreshFailing && enforcedVersion.isPresent()) {
                enforcedVersion = OptionalLong.of(UNKNOWN_VERSION);
              }
              return null;
            });
  }

  private void adoptPolicy(Policy policy) {
    Snapshot previous = snapshot;
    if (previous != null && previous.policy().equals(policy)) {
      return;
    }
    snapshot = createSnapshot(policy);
    LOGGER.info("Enforcing {} grants", policy.getGrantsCount());
  }

  private static Snapshot createSnapshot(Policy policy) {
    var rightsByClientName = new HashMap<String, ClientRights>();
    policy.getGrantsList().stream()
        .collect(Collectors.groupingBy(Grant::getClientName))
        .forEach((name, grants) -> rightsByClientName.put(name, new ClientRights(name, grants)));
    return new Snapshot(policy, rightsByClientName);
  }
}
