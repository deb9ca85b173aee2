package io.regionstore.security;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's one {@link Policy} record in the coordination store. Confined to the event loop.
 */
final class PolicyStore {
  private static final String PATH = "/security/policy";
  private static final int MAX_CONFLICT_COUNT = 20;

  private final CoordinationStore store;

  PolicyStore(CoordinationStore store) {
    this.store = store;
  }

  CompletableFuture<Policy> readPolicy() {
    return store.read(PATH).thenApply(PolicyStore::decodeRecord);
  }

  /**
   * Applies {@code change} by compare-and-set, and returns the new policy. The policy that it
   * replaces must allow {@code caller} to change rights, so that a revoked administrator cannot
   * grant again through an outdated process. A rejected change rewrites the old policy, so that a
   * revocation which finds no grant also stops one whose write is still in flight.
   */
  CompletableFuture<Policy> changePolicy(PolicyChange change, CallerIdentity caller) {
    return attemptChange(change, caller, 0);
  }

  private CompletableFuture<Policy> attemptChange(
      PolicyChange change, CallerIdentity caller, int conflictCount) {
    if (conflictCount == MAX_CONFLICT_COUNT) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "the change conflicted with %d concurrent changes".formatted(conflictCount));
    }
    return store
        .read(PATH)
        .thenCompose(
            record -> {
              Policy oldPolicy = decodeRecord(record);
              checkAdministrator(oldPolicy, caller);
              CompletableFuture<Policy> result =
                  Futures.invoke(() -> completedFuture(Policies.applyChange(oldPolicy, change)));
              Policy policy = result.isCompletedExceptionally() ? oldPolicy : result.resultNow();
              CompletableFuture<Boolean> write =
                  record.isEmpty()
                      ? store.create(PATH, policy.toByteArray())
                      : store.compareAndSet(PATH, record.get().version(), policy.toByteArray());
              return write.thenCompose(
                  isStored -> isStored ? result : attemptChange(change, caller, conflictCount + 1));
            });
  }

  private static Policy decodeRecord(Optional<VersionedRecord> record) {
    return record.map(VersionedRecord::value).map(Policies::decodePolicy).orElse(Policies.INITIAL);
  }

  private static void checkAdministrator(Policy policy, CallerIdentity caller) {
    if (!caller.equals(CallerIdentity.SELF)) {
      String name = caller.clientName();
      new ClientRights(
              name,
              policy.getGrantsList().stream()
                  .filter(grant -> grant.getClientName().equals(name))
                  .toList())
          .checkRight(Right.ADMIN, ClientRights.ALL_TABLES);
    }
  }
}
