package io.regionstore.coordination;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Distinguishes a cluster from a copy of its directories that runs at other addresses. Such a copy
 * has the cluster id and the disk ids of the original, and its records name the original's servers.
 *
 * <p>The store has a random <b>deployment id</b>, with the addresses of its coordinators. A leader
 * replaces the id, before it serves any request, if most of the coordinators are at other
 * addresses. A move of one coordinator at a time keeps it.
 *
 * @param coordinators the leader's value of that setting
 */
public record DeploymentCheck(
    CoordinationStore store, RandomGenerator random, String coordinators) {
  public static final String PATH = "/deployment";

  /**
   * The leader responds to a read of this node, which ZooKeeper creates empty, with its setting
   * {@code coordinators}. The caller's own setting may name proxies.
   */
  public static final String MEMBERS_PATH = "/zookeeper";

  public static DeploymentRecord parseRecord(VersionedRecord stored) {
    return StoredMessages.parse(DeploymentRecord.parser(), stored.value(), PATH);
  }

  /** Completes with 0 if {@code store} has no id. */
  public static CompletableFuture<Long> readDeploymentId(CoordinationStore store) {
    return store
        .read(PATH)
        .thenApply(
            stored -> stored.map(record -> parseRecord(record).getDeploymentId()).orElse(0L));
  }

  /**
   * Updates the record and returns its id. Fails with {@code UNAVAILABLE} if another is expected.
   */
  public CompletableFuture<Long> verifyStore(Optional<Long> expectedId) {
    return store.read(PATH).thenCompose(stored -> updateRecord(stored, expectedId));
  }

  private CompletableFuture<Long> updateRecord(
      Optional<VersionedRecord> stored, Optional<Long> expectedId) {
    Optional<DeploymentRecord> previous = stored.map(DeploymentCheck::parseRecord);
    long id =
        previous
            .filter(this::hasCommonMajority)
            .map(DeploymentRecord::getDeploymentId)
            .orElseGet(random::nextLong);
    if (expectedId.isPresent() && expectedId.get() != id) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "coordinators=%s hold a copy of the cluster, and this process keeps deploymentId=%016x until its restart"
              .formatted(coordinators, expectedId.get()));
    }
    DeploymentRecord record =
        DeploymentRecord.newBuilder().setDeploymentId(id).setCoordinators(coordinators).build();
    if (previous.equals(Optional.of(record))) {
      return completedFuture(id);
    }
    return stored
        .map(current -> store.compareAndSet(PATH, current.version(), record.toByteArray()))
        .orElseGet(() -> store.create(PATH, record.toByteArray()))
        .thenCompose(isStored -> isStored ? completedFuture(id) : verifyStore(expectedId));
  }

  private boolean hasCommonMajority(DeploymentRecord record) {
    List<Address> storedMembers = Address.parseList(record.getCoordinators());
    return Address.parseList(coordinators).stream().filter(storedMembers::contains).count()
        > storedMembers.size() / 2;
  }
}
