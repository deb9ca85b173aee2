package io.regionstore.security;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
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

  /** {@code version} counts the changes. */
  record VersionedPolicy(Policy policy, long version) {}

  private final CoordinationStore store;

  PolicyStore(CoordinationStore store) {
    this.store = store;
  }

  CompletableFuture<Policy> readPolicy() {
    return readVersionedPolicy().thenApply(VersionedPolicy::policy);
  }

  CompletableFuture<VersionedPolicy> readVersionedPolicy() {
    return store
        .read(PATH)
        .thenApply(record -> new VersionedPolicy(decodeRecord(record), getVersion(record)));
  }

  /** Applies {@code change} by compare-and-set, and returns the new policy. */
  CompletableFuture<VersionedPolicy> changePolicy(PolicyChange change) {
    return attemptChange(change, 0);
  }

  private CompletableFuture<VersionedPolicy> attemptChange(PolicyChange change, int conflictCount) {
    if (conflictCount == MAX_CONFLICT_COUNT) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "the change conflicted with %d concurrent changes".formatted(conflictCount));
    }
    return store
        .read(PATH)
        .thenCompose(
            record -> {
              Policy policy = Policies.applyChange(decodeRecord(record), change);
              CompletableFuture<Boolean> write =
                  record.isEmpty()
                      ? store.create(PATH, policy.toByteArray())
                      : store.compareAndSet(PATH, record.get().version(), policy.toByteArray());
              return write.thenCompose(
                  isStored ->
                      isStored
                          ? completedFuture(new VersionedPolicy(policy, getVersion(record) + 1))
                          : attemptChange(change, conflictCount + 1));
            });
  }

  private static Policy decodeRecord(Optional<VersionedRecord> record) {
    return record.map(VersionedRecord::value).map(Policies::decodePolicy).orElse(Policies.INITIAL);
  }

  private static long getVersion(Optional<VersionedRecord> record) {
    return record.map(stored -> stored.version() + 1L).orElse(0L);
  }
}
