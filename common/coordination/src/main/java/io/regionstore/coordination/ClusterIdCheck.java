package io.regionstore.coordination;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Restricts a process to one cluster. Its first call learns the cluster's id, and creates it in a
 * new cluster. Every later call must find the same id, so a running process never reads from or
 * writes to an empty or foreign ensemble.
 */
public final class ClusterIdCheck {
  /** The record of the cluster's id, which is a big-endian 64-bit integer. */
  public static final String PATH = "/file-service/cluster-id";

  private ClusterIdCheck() {}

  /** Returns the id in {@code store}. Fails with {@code UNAVAILABLE} if another one is expected. */
  public static CompletableFuture<ByteString> verifyStore(
      CoordinationStore store, RandomGenerator random, Optional<ByteString> expectedId) {
    return store
        .read(PATH)
        .thenCompose(
            stored -> {
              Optional<ByteString> actualId =
                  stored.map(record -> ByteString.copyFrom(record.value()));
              if (expectedId.isPresent() && !expectedId.equals(actualId)) {
                return Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "it has clusterId=%s, and this process has clusterId=%s: start the coordinators on this cluster's data directories, or restart this process"
                        .formatted(formatId(actualId), formatId(expectedId)));
              }
              return actualId
                  .map(CompletableFuture::completedFuture)
                  .orElseGet(() -> createId(store, random));
            });
  }

  private static CompletableFuture<ByteString> createId(
      CoordinationStore store, RandomGenerator random) {
    return store
        .create(PATH, ByteBuffer.allocate(Long.BYTES).putLong(random.nextLong()).array())
        .thenCompose(_ -> verifyStore(store, random, Optional.empty()));
  }

  private static String formatId(Optional<ByteString> id) {
    return id.map(bytes -> HexFormat.of().formatHex(bytes.toByteArray())).orElse("none");
  }
}
