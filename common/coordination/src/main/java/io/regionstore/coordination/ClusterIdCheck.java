package io.regionstore.coordination;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ZooKeeperSession.Reply;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Restricts the sessions of one store to one cluster. The first session reads the cluster's id, and
 * creates it in a new cluster. Every later session must find the same id, so a running process
 * never reads from or writes to an empty or foreign ensemble. Confined to the event loop.
 */
public final class ClusterIdCheck {
  private static final String PARENT_PATH = "/file-service";

  /** The record of the cluster's id, which is a big-endian 64-bit integer. */
  public static final String PATH = PARENT_PATH + "/cluster-id";

  private final RandomGenerator random;
  private final DeploymentCheck deploymentCheck;
  private byte @Nullable [] expectedId;

  ClusterIdCheck(RandomGenerator random) {
    this.random = random;
    deploymentCheck = new DeploymentCheck(random);
  }

  /**
   * Fails unless {@code session} is on this cluster. It needs no barrier, because the member has
   * applied the transaction that created the session.
   */
  CompletableFuture<Void> verifySession(ZooKeeperSession session) {
    return readId(session)
        .thenCompose(
            reply ->
                reply.value() == null && expectedId == null
                    ? createId(session)
                    : completedFuture(reply))
        .thenAccept(reply -> checkId(reply.value()))
        .thenCompose(_ -> deploymentCheck.verifySession(session));
  }

  private void checkId(byte @Nullable [] actualId) {
    if (expectedId == null) {
      expectedId = actualId;
    }
    if (actualId == null || !Arrays.equals(actualId, expectedId)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "it has clusterId=%s, and this process has clusterId=%s: start the coordinators on this cluster's data directories, or restart this process"
              .formatted(formatId(actualId), formatId(expectedId)));
    }
  }

  private CompletableFuture<Reply<byte[]>> createId(ZooKeeperSession session) {
    byte[] proposedId = ByteBuffer.allocate(Long.BYTES).putLong(random.nextLong()).array();
    return session
        .send(ZooKeeperStore.buildCreateRequest(PARENT_PATH, new byte[0]))
        .thenCompose(_ -> session.send(ZooKeeperStore.buildCreateRequest(PATH, proposedId)))
        .thenCompose(_ -> readId(session));
  }

  private static CompletableFuture<Reply<byte[]>> readId(ZooKeeperSession session) {
    return session.send(
        (client, callback) ->
            client.getData(
                PATH, false, (code, _, _, value, _) -> callback.accept(code, value), null));
  }

  private static String formatId(byte @Nullable [] id) {
    return id == null ? "none" : HexFormat.of().formatHex(id);
  }
}
