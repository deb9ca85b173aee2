package io.regionstore.security;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.CallerDeadline;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the calls that read and change the rights. Confined to the event loop. */
public final class PolicyService {
  /** Above the time that a failover or the fencing of a server takes with default settings. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration MASTER_CALL_TIMEOUT = Duration.ofSeconds(5);

  private final ProcessContext context;
  private final PolicyStore store;
  private final Supplier<CompletableFuture<Optional<Address>>> masterFinder;

  public PolicyService(
      ProcessContext context, Supplier<CompletableFuture<Optional<Address>>> masterFinder) {
    this.context = context;
    this.store = new PolicyStore(context.coordinationStore());
    this.masterFinder = masterFinder;
  }

  public void start() {
    context.transport().serve(PolicyMethods.GET_POLICY, _ -> store.readPolicy());
    context
        .transport()
        .serve(
            PolicyMethods.CHANGE_POLICY,
            AuditLog.wrapHandler(PolicyMethods.CHANGE_POLICY, this::changePolicy));
  }

  /** A repeated revocation reports the absence of its grant only once no server enforces it. */
  private CompletableFuture<Policy> changePolicy(PolicyChange change) {
    return new PolicyStore(CallerDeadline.forCurrentCaller(context).createStore())
        .changePolicy(change, CurrentCaller.getCaller().identity())
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                    ? awaitEnforcement().thenCompose(_ -> failedFuture(failure))
                    : failedFuture(failure))
        .thenCompose(policy -> awaitEnforcement().thenApply(_ -> policy));
  }

  private CompletableFuture<Void> awaitEnforcement() {
    return Futures.awaitAll(
            List.of(retryStep(this::propagatePolicy), retryStep(this::refreshCopies)))
        .exceptionallyCompose(
            failure ->
                Futures.fail(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the rights are stored, but may not be enforced everywhere, so repeat the command: "
                        + Futures.unwrap(failure).getMessage()));
  }

  /** Each attempt uses the current list, which grows soon after that of the coordinators. */
  private CompletableFuture<Void> refreshCopies() {
    return PolicyCopies.refreshMajority(
        context.transport(), context.settings().get(CoordinatorSettings.COORDINATORS));
  }

  private CompletableFuture<Empty> propagatePolicy() {
    return masterFinder
        .get()
        .thenCompose(
            master ->
                master.isEmpty()
                    ? Futures.fail(ErrorCode.UNAVAILABLE, "no master has been active yet")
                    : context
                        .transport()
                        .call(
                            master.get(),
                            ClusterMethods.PROPAGATE_POLICY,
                            Empty.getDefaultInstance(),
                            MASTER_CALL_TIMEOUT))
        .exceptionallyCompose(
            failure ->
                Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "no active master has confirmed them: "
                        + Futures.unwrap(failure).getMessage()));
  }

  private <T> CompletableFuture<T> retryStep(Supplier<CompletableFuture<T>> step) {
    return Futures.retryFor(
        context.environment(), CONFIRMATION_TIMEOUT, Futures::isTransient, step);
  }
}
