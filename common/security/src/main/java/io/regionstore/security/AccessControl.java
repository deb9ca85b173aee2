package io.regionstore.security;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.rpc.CallGuard;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's view of who may do what. It keeps a copy of the stored policy, which a {@link
 * PolicyReader} refreshes, so that a check is a hash lookup. While the coordinators are
 * unreachable, the last copy stays in force. The event loop writes the copy, and any thread may
 * read it.
 */
public final class AccessControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccessControl.class);

  private static final Duration COPY_FETCH_INTERVAL = Duration.ofMillis(500);

  /** Bounds the memory that clients without rights can hold. */
  private static final int MAX_PENDING_DENIAL_COUNT = 10_000;

  private record Snapshot(Policy policy, Map<String, ClientRights> rightsByClientName) {}

  private final Environment environment;
  private final Credential credential;
  private final PolicyReader reader;
  private final Settings settings;
  private final AtomicInteger pendingDenialCount = new AtomicInteger();
  private volatile @Nullable Snapshot snapshot;

  /** From {@link PolicyCopies}. It is used only while {@link #snapshot} is null. */
  private volatile @Nullable Snapshot recoverySnapshot;

  private volatile LongFunction<@Nullable String> tableNameFinder = _ -> null;

  private volatile IntPredicate isFencedMethod = _ -> false;

  // Confined to the event loop.
  private @Nullable PolicyCopies localCopies;
  private @Nullable Transport copyTransport;

  public AccessControl(
      Environment environment, Settings settings, Credential credential, CoordinationStore store) {
    this.environment = environment;
    this.credential = credential;
    this.settings = settings;
    this.reader =
        new PolicyReader(
            environment.getEventLoop(),
            new PolicyStore(store),
            settings.get(SecuritySettings.RIGHTS_REFRESH_INTERVAL),
            this::adoptPolicy);
  }

  /** Starts to refresh the policy. Called on the loop. */
  public void start() {
    reader.start();
  }

  public PolicyRefresher getRefresher() {
    return reader;
  }

  /** See {@link PolicyReader#refreshForRequest}. */
  CompletableFuture<Void> refreshForRequest(Duration timeout) {
    return reader.refreshForRequest(timeout);
  }

  /**
   * Precedes the check of a call that requires {@code right} on all tables and must work without a
   * quorum. It refreshes the policy. If that is slow, it reads the coordinators' copies, and fails
   * with {@code UNAVAILABLE} if one lacks the right, since that copy may be the outdated one. A
   * coordinator that has lost its disk counts with this process's policy, because its wait for
   * another one may have to be ended by a declaration.
   *
   * @return false if neither source responded within {@code timeout}, so that a revocation may be
   *     unknown
   */
  public CompletableFuture<Boolean> checkRevocation(Caller caller, Right right, Duration timeout) {
    return checkRevocation(caller, right, timeout, /* countsEmptyDisks= */ true);
  }

  /**
   * As {@link #checkRevocation}, for a call that returns user data. It fails with {@code
   * UNAVAILABLE} whenever a revocation may be unknown.
   */
  public CompletableFuture<Void> verifyRight(Caller caller, Right right, Duration timeout) {
    return checkRevocation(caller, right, timeout, /* countsEmptyDisks= */ false)
        .thenAccept(AccessControl::checkVerified);
  }

  /** {@code isVerified} is a result of {@link #checkRevocation}. */
  static void checkVerified(boolean isVerified) {
    if (!isVerified) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "no majority of the coordinators responds, so the client's rights cannot be verified: start them, or use a server credential");
    }
  }

  private CompletableFuture<Boolean> checkRevocation(
      Caller caller, Right right, Duration timeout, boolean countsEmptyDisks) {
    if (!(caller instanceof Caller.Client client)) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Void> read = reader.refreshForRequest(timeout);
    Duration copyDelay = timeout.dividedBy(3);
    EventLoop loop = environment.getEventLoop();
    CompletableFuture<Boolean> copyCheck =
        Futures.invokeOn(
            loop,
            () ->
                Futures.sleep(loop, copyDelay)
                    .thenCompose(
                        _ ->
                            read.state() == Future.State.SUCCESS
                                ? CompletableFuture.completedFuture(true)
                                : checkCopies(
                                    client.getName(),
                                    right,
                                    timeout.minus(copyDelay),
                                    countsEmptyDisks)));
    return read.thenApply(_ -> true).exceptionallyCompose(_ -> copyCheck);
  }

  private CompletableFuture<Boolean> checkCopies(
      String clientName, Right right, Duration timeout, boolean countsEmptyDisks) {
    Snapshot current = snapshot;
    if (current == null || copyTransport == null) {
      // Without a snapshot, getRecoveryRights uses the copies itself.
      return CompletableFuture.completedFuture(current == null);
    }
    return PolicyCopies.fetchUnrevokedGrants(
            copyTransport,
            settings.get(CoordinatorSettings.COORDINATORS),
            countsEmptyDisks ? current.policy() : null,
            timeout)
        .thenApply(
            grants -> {
              grants.ifPresent(policy -> checkCopiedRight(policy, clientName, right));
              return grants.isPresent();
            });
  }

  private static void checkCopiedRight(Policy policy, String clientName, Right right) {
    ClientRights rights = createSnapshot(policy).rightsByClientName().get(clientName);
    if (rights == null || !rights.hasRight(right, ClientRights.ALL_TABLES)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "permission denied: client '%s' lacks the %s right on all tables ('*'), according to a coordinator's copy of the rights"
              .formatted(clientName, Policies.formatRight(right)));
    }
  }

  /**
   * Makes a coordinator keep and serve a copy of the policy. Called on the loop, before {@link
   * #start}.
   */
  public void servePolicyCopy(Transport transport, Path dataDirectory) {
    var copies = new PolicyCopies(environment, dataDirectory);
    localCopies = copies;
    transport.serve(
        PolicyCopies.GET_POLICY_COPY, _ -> copies.readCopy().thenApply(this::addCoordinatorCount));
    transport.serve(
        PolicyCopies.REFRESH_POLICY_COPY,
        _ ->
            reader
                .readPolicy()
                .thenCompose(copies::awaitCopy)
                .thenApply(this::addCoordinatorCount));
  }

  private Policy addCoordinatorCount(Policy copy) {
    return copy.toBuilder()
        .setCoordinatorCount(settings.get(CoordinatorSettings.COORDINATORS).size())
        .build();
  }

  /** Reads the coordinators' copies until the policy itself has been read. Called on the loop. */
  public void startFetchingPolicyCopies(Transport transport) {
    copyTransport = transport;
    PeriodicTasks.repeatWithDelay(
        environment.getEventLoop(),
        "fetching the copies of the rights",
        () -> COPY_FETCH_INTERVAL,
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
   * Sets the methods that this process cannot acknowledge once it is fenced. A change of rights
   * waits until the process has read it or is fenced. Every other call first reads the policy. The
   * predicate runs on the loop of the call.
   */
  public void setFencedMethods(IntPredicate isFencedMethod) {
    this.isFencedMethod = isFencedMethod;
  }

  public Credential getCredential() {
    return credential;
  }

  /** Returns the holder of {@code certificate}, which a handshake has verified. */
  public Caller identifyCaller(X509Certificate certificate) {
    CallerIdentity identity = CertificateNames.identifyPeer(credential, certificate);
    return identity.equals(CallerIdentity.SELF)
        ? new Caller.Server()
        : new Caller.Client(this, identity);
  }

  /** Returns the guard of a connection whose peer holds {@code certificate}. */
  public CallGuard createGuard(X509Certificate certificate) {
    CallerIdentity identity = CertificateNames.identifyPeer(credential, certificate);
    return identity.equals(CallerIdentity.SELF)
        ? new ServerGuard(this::createCallerGuard)
        : createCallerGuard(identity);
  }

  private CallGuard createCallerGuard(CallerIdentity identity) {
    return identity.equals(CallerIdentity.SELF)
        ? CallGuard.UNRESTRICTED
        : new ClientGuard(
            new Caller.Client(this, identity), tableId -> tableNameFinder.apply(tableId));
  }

  boolean isFencedMethod(int methodId) {
    return isFencedMethod.test(methodId);
  }

  /**
   * Returns {@code denial} if a read that starts now shows {@code isStillDenied}, and otherwise a
   * retryable error. A change of rights does not wait for a fenced server, which may not know yet
   * that it is fenced. Thread-safe.
   */
  CompletableFuture<StoreException> confirmDenial(
      StoreException denial, BooleanSupplier isStillDenied, Duration timeout) {
    CompletableFuture<Boolean> isConfirmed =
        pendingDenialCount.incrementAndGet() > MAX_PENDING_DENIAL_COUNT || reader.isOutdated()
            ? CompletableFuture.completedFuture(false)
            : reader
                .refreshForRequest(timeout)
                .handle((_, failure) -> failure == null && isStillDenied.getAsBoolean());
    return isConfirmed.thenApply(
        isDefinite -> {
          pendingDenialCount.decrementAndGet();
          return isDefinite
              ? denial
              : new StoreException(
                  ErrorCode.UNAVAILABLE,
                  denial.getMessage() + ", according to rights that the server cannot refresh");
        });
  }

  /** Returns a test of whether the policy is still the present one. */
  BooleanSupplier watchPolicy() {
    Snapshot current = snapshot;
    return () -> Objects.equals(current, snapshot);
  }

  boolean hasAnyGrant(String clientName) {
    Snapshot current = snapshot;
    return current != null && current.rightsByClientName().containsKey(clientName);
  }

  ClientRights getRights(Caller.Client client) {
    return getRights(client, snapshot);
  }

  void checkExpiry(Caller.Client client) {
    if (environment.getWallClockMicros() / 1_000 > client.identity().expiryMillis()) {
      throw new StoreException(
          ErrorCode.UNAUTHENTICATED,
          "the certificate of client '%s' expired at %s"
              .formatted(client.getName(), Instant.ofEpochMilli(client.identity().expiryMillis())));
    }
  }

  private ClientRights getRights(Caller.Client client, @Nullable Snapshot current) {
    checkExpiry(client);
    if (current == null) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the server has not yet read the rights from the coordinators");
    }
    ClientRights rights = current.rightsByClientName().get(client.getName());
    if (rights == null) {
      throw new StoreException(
          ErrorCode.PERMISSION_DENIED,
          "permission denied: client '%s' has no rights in this cluster"
              .formatted(client.getName()));
    }
    return rights;
  }

  ClientRights getRecoveryRights(Caller.Client client) {
    Snapshot copy = recoverySnapshot;
    // A copy may lack a recent grant, so a client that it does not name gets a retryable error.
    return snapshot == null
            && copy != null
            && copy.rightsByClientName().containsKey(client.getName())
        ? getRights(client, copy)
        : getRights(client);
  }

  private void adoptPolicy(Policy policy) {
    if (localCopies != null) {
      localCopies.writeCopy(policy);
    }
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
