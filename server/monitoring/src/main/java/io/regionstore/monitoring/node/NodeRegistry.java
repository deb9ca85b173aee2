package io.regionstore.monitoring.node;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRegistryRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The record of all known nodes in the coordination store. Confined to the event loop. */
final class NodeRegistry {
  private static final String PATH = "/nodes";
  private static final int FORMAT_VERSION = 1;

  private final CoordinationStore store;
  private List<NodeRecord> cachedRecords = List.of();

  NodeRegistry(CoordinationStore store) {
    this.store = store;
  }

  static NodeRegistryRecord encodeRecords(List<NodeRecord> records) {
    return NodeRegistryRecord.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .addAllNodes(records)
        .build();
  }

  /** Returns the name of the node at {@code address}, or that address if no record has it. */
  static String getNameAt(Address address, List<NodeRecord> records) {
    return records.stream()
        .map(NodeRecord::getIdentity)
        .filter(node -> node.getAddress().equals(address.toString()))
        .map(NodeIdentity::getName)
        .findFirst()
        .orElse(address.toString());
  }

  /** Returns what this process read or wrote last, which is empty before its first read. */
  List<NodeRecord> getCachedRecords() {
    return cachedRecords;
  }

  CompletableFuture<List<NodeRecord>> readRecords() {
    return store.read(PATH).thenApply(this::cacheRecords);
  }

  /**
   * Reads the records, and replaces them by compare-and-set with the result of {@code update}.
   * Fails with {@code UNAVAILABLE} after a concurrent change.
   */
  CompletableFuture<Void> updateRecords(
      Function<List<NodeRecord>, CompletableFuture<List<NodeRecord>>> update) {
    return store
        .read(PATH)
        .thenCompose(
            stored -> {
              List<NodeRecord> oldRecords = cacheRecords(stored);
              return update
                  .apply(oldRecords)
                  .thenCompose(
                      newRecords ->
                          newRecords.equals(oldRecords)
                              ? Futures.completedVoid()
                              : writeRecords(stored, newRecords));
            });
  }

  private CompletableFuture<Void> writeRecords(
      Optional<VersionedRecord> expected, List<NodeRecord> records) {
    byte[] value = encodeRecords(records).toByteArray();
    CompletableFuture<Boolean> write =
        expected.isEmpty()
            ? store.create(PATH, value)
            : store.compareAndSet(PATH, expected.get().version(), value);
    return write.thenAccept(
        isStored -> {
          if (!isStored) {
            throw new StoreException(ErrorCode.UNAVAILABLE, PATH + " changed concurrently");
          }
          cachedRecords = records;
        });
  }

  private List<NodeRecord> cacheRecords(Optional<VersionedRecord> stored) {
    cachedRecords =
        stored
            .map(
                record ->
                    StoredMessages.parseVersioned(
                        NodeRegistryRecord.parser(),
                        record.value(),
                        PATH,
                        NodeRegistryRecord::getFormatVersion,
                        FORMAT_VERSION))
            .map(NodeRegistryRecord::getNodesList)
            .orElse(List.of())
            .stream()
            .filter(record -> !record.getIsDisplaced())
            .toList();
    return cachedRecords;
  }
}
