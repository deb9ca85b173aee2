package io.regionstore.monitoring.configuration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeRelease;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;

/**
 * The configuration record, and the release of each process that uses the coordination store.
 *
 * <p>No registered process runs below the feature level. A process writes its release and then
 * reads the record, and a finalization writes its proposal into the record and then reads the
 * releases. So the finalization sees the process, or the process sees the proposal and withdraws
 * it, or the process sees the new level. Confined to the event loop.
 */
public final class ConfigurationStore {
  public static final String PATH = "/configuration";

  private static final String RELEASES_PATH = "/releases";
  private static final int MAX_PATHS_PER_READ = 1_000;

  /** The record with its version in the coordination store. */
  record StoredRecord(ConfigurationRecord record, int version) {}

  private final CoordinationStore store;

  public ConfigurationStore(CoordinationStore store) {
    this.store = store;
  }

  public static ConfigurationRecord parseRecord(byte[] value) {
    return StoredMessages.parse(ConfigurationRecord.parser(), value, PATH);
  }

  /** Returns the releases of those of {@code nodeNames} that have registered, by name. */
  public CompletableFuture<Map<String, NodeRelease>> readReleases(List<String> nodeNames) {
    Map<String, NodeRelease> releasesByName = new TreeMap<>();
    return Futures.awaitAll(
            nodeNames.stream()
                .gather(Gatherers.windowFixed(MAX_PATHS_PER_READ))
                .map(names -> readReleasesInto(names, releasesByName))
                .toList())
        .thenApply(_ -> releasesByName);
  }

  /** Returns whether {@code nodeName} had registered. */
  public CompletableFuture<Boolean> deleteRelease(String nodeName) {
    return store.delete(getReleasePath(nodeName), CoordinationStore.ANY_VERSION);
  }

  public CompletableFuture<Map<String, NodeRelease>> readAllReleases() {
    return store
        .listChildren(RELEASES_PATH)
        .thenCompose(
            names ->
                readReleases(
                    names.stream()
                        .map(name -> URLDecoder.decode(name, StandardCharsets.UTF_8))
                        .toList()));
  }

  /**
   * Stores {@code release} unless the level is too high for it, and returns the record. The caller
   * must compare the levels. Fails with {@code UNAVAILABLE} after a concurrent change.
   */
  CompletableFuture<ConfigurationRecord> registerNode(String nodeName, NodeRelease release) {
    int supportedLevel = release.getSupportedFeatureLevel();
    return readOrCreateRecord(supportedLevel)
        .thenCompose(
            stored ->
                stored.record().getFeatureLevel() > supportedLevel
                    ? completedFuture(stored)
                    : writeRelease(getReleasePath(nodeName), release.toByteArray())
                        .thenCompose(_ -> readRecord())
                        .thenCompose(current -> withdrawProposalAbove(supportedLevel, current)))
        .thenApply(StoredRecord::record);
  }

  CompletableFuture<StoredRecord> readRecord() {
    return store
        .read(PATH)
        .thenApply(
            stored ->
                decodeRecord(
                    stored.orElseThrow(
                        () ->
                            new StoreException(
                                ErrorCode.UNAVAILABLE, "no server has created " + PATH + " yet"))));
  }

  /** Fails with {@code UNAVAILABLE} unless the store still has {@code expected}. */
  CompletableFuture<StoredRecord> replaceRecord(
      StoredRecord expected, UnaryOperator<ConfigurationRecord.Builder> change) {
    ConfigurationRecord record =
        change
            .apply(expected.record().toBuilder())
            .setRevision(expected.record().getRevision() + 1)
            .build();
    return store
        .compareAndSet(PATH, expected.version(), record.toByteArray())
        .thenAccept(isStored -> checkStored(isStored, PATH))
        .thenApply(_ -> new StoredRecord(record, expected.version() + 1));
  }

  private CompletableFuture<StoredRecord> withdrawProposalAbove(
      int supportedLevel, StoredRecord stored) {
    return stored.record().getProposedFeatureLevel() > supportedLevel
        ? replaceRecord(stored, ConfigurationRecord.Builder::clearProposedFeatureLevel)
        : completedFuture(stored);
  }

  private CompletableFuture<StoredRecord> readOrCreateRecord(int newClusterLevel) {
    return store
        .read(PATH)
        .thenCompose(
            stored ->
                stored.isPresent()
                    ? completedFuture(decodeRecord(stored.get()))
                    : createRecord(newClusterLevel).thenCompose(_ -> readRecord()));
  }

  /**
   * A master registers before it claims a term, so a term without the record is of an older
   * release.
   */
  private CompletableFuture<Boolean> createRecord(int newClusterLevel) {
    return new MasterRegistry(store)
        .read()
        .thenCompose(
            term ->
                store.create(
                    PATH,
                    ConfigurationRecord.newBuilder()
                        .setRevision(1)
                        .setFeatureLevel(term.isPresent() ? Feature.BASE_LEVEL : newClusterLevel)
                        .build()
                        .toByteArray()));
  }

  private CompletableFuture<Void> writeRelease(String path, byte[] value) {
    return store
        .read(path)
        .thenCompose(
            stored -> {
              if (stored.isEmpty()) {
                return store.create(path, value);
              }
              return Arrays.equals(stored.get().value(), value)
                  ? completedFuture(true)
                  : store.compareAndSet(path, stored.get().version(), value);
            })
        .thenAccept(isStored -> checkStored(isStored, path));
  }

  private CompletableFuture<Void> readReleasesInto(
      List<String> nodeNames, Map<String, NodeRelease> releasesByName) {
    List<String> paths = nodeNames.stream().map(ConfigurationStore::getReleasePath).toList();
    return store
        .readAll(paths)
        .thenAccept(
            records -> {
              for (int index = 0; index < paths.size(); index++) {
                Optional<VersionedRecord> stored = records.get(index);
                if (stored.isPresent()) {
                  releasesByName.put(
                      nodeNames.get(index),
                      StoredMessages.parse(
                          NodeRelease.parser(), stored.get().value(), paths.get(index)));
                }
              }
            });
  }

  private static StoredRecord decodeRecord(VersionedRecord stored) {
    return new StoredRecord(parseRecord(stored.value()), stored.version());
  }

  private static void checkStored(boolean isStored, String path) {
    if (!isStored) {
      throw new StoreException(ErrorCode.UNAVAILABLE, path + " changed concurrently");
    }
  }

  /** ZooKeeper reserves the names "." and "..". */
  private static String getReleasePath(String nodeName) {
    return RELEASES_PATH
        + "/"
        + URLEncoder.encode(nodeName, StandardCharsets.UTF_8).replace(".", "%2E");
  }
}
