package io.regionstore.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.ZooKeeperSession.Request;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.zookeeper.KeeperException.Code;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a cluster from a copy of its directories that runs at other addresses. Such a copy
 * has the cluster id and the disk ids of the original, and its records name the original's servers.
 *
 * <p>The store has a random <b>deployment id</b>, with the addresses of its coordinators. A session
 * replaces the id, before any other request, if most of the coordinators are at other addresses. A
 * move of one coordinator at a time keeps it. Confined to the event loop.
 */
public final class DeploymentCheck {
  public static final String PATH = "/deployment";

  /**
   * A member responds to a read of this node, which ZooKeeper creates empty, with its setting
   * {@code coordinators}. The caller's own setting may name proxies.
   */
  public static final String MEMBERS_PATH = "/zookeeper";

  private final RandomGenerator random;
  private OptionalLong expectedId = OptionalLong.empty();

  DeploymentCheck(RandomGenerator random) {
    this.random = random;
  }

  public static DeploymentRecord parseRecord(VersionedRecord stored) {
    return StoredMessages.parse(DeploymentRecord.parser(), stored.value(), PATH);
  }

  /** Updates the record, and fails unless it has the id that the first session found. */
  CompletableFuture<Void> verifySession(ZooKeeperSession session) {
    return session
        .send(ZooKeeperStore.buildReadRequest(MEMBERS_PATH))
        .thenApply(members -> new String(requireNonNull(members.value()).value(), UTF_8))
        .thenCompose(
            coordinators ->
                session
                    .send(ZooKeeperStore.buildReadRequest(PATH))
                    .thenCompose(stored -> updateRecord(session, stored.value(), coordinators)));
  }

  private CompletableFuture<Void> updateRecord(
      ZooKeeperSession session, @Nullable VersionedRecord stored, String coordinators) {
    DeploymentRecord previous = stored == null ? null : parseRecord(stored);
    long id =
        previous != null && hasCommonMajority(previous.getCoordinators(), coordinators)
            ? previous.getDeploymentId()
            : random.nextLong();
    if (expectedId.orElse(id) != id) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "coordinators=%s hold a copy of the cluster, and this process keeps deploymentId=%016x until its restart"
              .formatted(coordinators, expectedId.getAsLong()));
    }
    DeploymentRecord record =
        DeploymentRecord.newBuilder().setDeploymentId(id).setCoordinators(coordinators).build();
    if (previous != null && record.equals(previous)) {
      expectedId = OptionalLong.of(id);
      return Futures.completedVoid();
    }
    Request<Void> write =
        stored == null
            ? ZooKeeperStore.buildCreateRequest(PATH, record.toByteArray())
            : ZooKeeperStore.buildSetRequest(PATH, stored.version(), record.toByteArray());
    return session
        .send(write)
        .thenCompose(
            reply ->
                reply.code() == Code.OK
                    ? updateRecord(
                        session,
                        new VersionedRecord(
                            record.toByteArray(), stored == null ? 0 : stored.version() + 1),
                        coordinators)
                    : verifySession(session));
  }

  private static boolean hasCommonMajority(String storedCoordinators, String coordinators) {
    List<Address> storedMembers = Address.parseList(storedCoordinators);
    return Address.parseList(coordinators).stream().filter(storedMembers::contains).count()
        > storedMembers.size() / 2;
  }
}
