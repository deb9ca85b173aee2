package io.regionstore.fileservice.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ClusterIdCheck;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The file service's records in the coordination store. No other class knows their paths, so the
 * catalog can be sharded by bucket here.
 */
public final class Catalog {
  public static final int FILE_FORMAT_VERSION = 1;

  /** The version of a record that lists shards. */
  public static final int SHARDED_FILE_FORMAT_VERSION = 2;

  /**
   * Version 2 has the fields of version 1, and states that the disk has a journal. It prevents the
   * start of release 0.1.0, which would report every log segment in the journal as empty. Version 3
   * prevents that of 0.2.0, which would update neither the replaced disks nor the journal
   * checkpoint.
   */
  public static final int SERVER_FORMAT_VERSION = 3;

  private static final String CLUSTER_ID_PATH = ClusterIdCheck.PATH;
  private static final String SERVERS_PATH = "/file-service/servers";
  private static final String FILES_PATH = "/file-service/files";

  /** A listing of one bucket takes 18 bytes per file. */
  public static final int BUCKET_COUNT = 256;

  private final CoordinationStore store;

  public Catalog(CoordinationStore store) {
    this.store = store;
  }

  public CatalogVersions getVersions() {
    return new CatalogVersions(store);
  }

  public HaltRecords getHalts() {
    return new HaltRecords(store);
  }

  /** Returns the cluster's id, which is {@code proposedId} if it had none. */
  public CompletableFuture<Long> establishClusterId(long proposedId) {
    return store
        .create(CLUSTER_ID_PATH, ByteBuffer.allocate(Long.BYTES).putLong(proposedId).array())
        .thenCompose(isCreated -> store.read(CLUSTER_ID_PATH))
        .thenApply(stored -> ByteBuffer.wrap(stored.orElseThrow().value()).getLong());
  }

  public CompletableFuture<List<String>> listServerNames() {
    return store.listChildren(SERVERS_PATH);
  }

  public CompletableFuture<Optional<Versioned<ServerRecord>>> readServer(String name) {
    return readRecord(SERVERS_PATH + "/" + name, Catalog::parseServer);
  }

  /**
   * Writes {@code server}, or fails with {@code UNAVAILABLE} unless the record is {@code expected}.
   */
  public CompletableFuture<Void> replaceServer(
      String name, Optional<Versioned<ServerRecord>> expected, ServerRecord server) {
    String path = SERVERS_PATH + "/" + name;
    CompletableFuture<Boolean> write =
        expected.isEmpty()
            ? store.create(path, server.toByteArray())
            : store.compareAndSet(path, expected.get().version(), server.toByteArray());
    return write.thenCompose(
        isWritten ->
            isWritten
                ? Futures.completedVoid()
                : Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "the record of file server %s changed concurrently".formatted(name)));
  }

  public CompletableFuture<Boolean> createFile(long fileId, FileRecord file) {
    return store.create(getFilePath(fileId), file.toByteArray());
  }

  public CompletableFuture<Optional<Versioned<FileRecord>>> readFile(long fileId) {
    return readRecord(getFilePath(fileId), Catalog::parseFile);
  }

  /** As {@link #readFile} of each of {@code fileIds}, in one request. */
  public CompletableFuture<List<Optional<FileRecord>>> readFiles(List<Long> fileIds) {
    return readRecords(fileIds.stream().map(Catalog::getFilePath).toList(), Catalog::parseFile);
  }

  /** As {@link #readServer} of each of {@code names}, in one request. */
  public CompletableFuture<List<Optional<ServerRecord>>> readServers(List<String> names) {
    return readRecords(
        names.stream().map(name -> SERVERS_PATH + "/" + name).toList(), Catalog::parseServer);
  }

  private <T> CompletableFuture<List<Optional<T>>> readRecords(
      List<String> paths, BiFunction<String, byte[], T> parser) {
    return store
        .readAll(paths)
        .thenApply(
            records ->
                IntStream.range(0, paths.size())
                    .mapToObj(
                        index ->
                            records
                                .get(index)
                                .map(it -> parser.apply(paths.get(index), it.value())))
                    .toList());
  }

  private static FileRecord parseFile(String path, byte[] value) {
    return StoredMessages.parseVersioned(
        FileRecord.parser(),
        value,
        path,
        FileRecord::getFormatVersion,
        SHARDED_FILE_FORMAT_VERSION);
  }

  private static ServerRecord parseServer(String path, byte[] value) {
    if (value.length == 0) {
      // The parent record that a name with a slash left in a release up to 0.2.0.
      return ServerRecord.getDefaultInstance();
    }
    return StoredMessages.parseVersioned(
        ServerRecord.parser(), value, path, ServerRecord::getFormatVersion, SERVER_FORMAT_VERSION);
  }

  /** As {@link #readFile}, but fails with {@code NOT_FOUND} if the file is absent. */
  public CompletableFuture<Versioned<FileRecord>> readExistingFile(long fileId) {
    return readFile(fileId)
        .thenApply(
            file ->
                file.orElseThrow(
                    () ->
                        new StoreException(
                            ErrorCode.NOT_FOUND, "fileId=%d does not exist".formatted(fileId))));
  }

  /** Writes {@code file}, or fails with {@code UNAVAILABLE} if the record is at another version. */
  public CompletableFuture<Versioned<FileRecord>> replaceFile(
      long fileId, int expectedVersion, FileRecord file) {
    return store
        .compareAndSet(getFilePath(fileId), expectedVersion, file.toByteArray())
        .thenCompose(
            isReplaced ->
                isReplaced
                    ? completedFuture(new Versioned<>(file, expectedVersion + 1))
                    : Futures.fail(
                        ErrorCode.UNAVAILABLE,
                        "the record of fileId=%d changed concurrently".formatted(fileId)));
  }

  /** Applies {@code update} to a file's record unless it is sealed, and returns the record. */
  public CompletableFuture<FileRecord> updateOpenFile(
      long fileId, UnaryOperator<FileRecord> update) {
    return readExistingFile(fileId)
        .thenCompose(
            file -> {
              FileRecord updated =
                  file.value().hasSealedLength() ? file.value() : update.apply(file.value());
              return updated.equals(file.value())
                  ? completedFuture(file)
                  : replaceFile(fileId, file.version(), updated);
            })
        .thenApply(Versioned::value);
  }

  public CompletableFuture<Boolean> deleteFile(long fileId) {
    return store.delete(getFilePath(fileId), CoordinationStore.ANY_VERSION);
  }

  /** Returns the indexes of the buckets that have ever had a file. */
  public CompletableFuture<List<Integer>> listBuckets() {
    return store
        .listChildren(FILES_PATH)
        .thenApply(names -> names.stream().map(HexFormat::fromHexDigits).toList());
  }

  /** Returns the ids in ascending order. */
  public CompletableFuture<long[]> listFileIds(int bucketIndex) {
    return store
        .listChildren(getBucketPath(bucketIndex))
        .thenApply(
            names -> names.stream().mapToLong(HexFormat::fromHexDigitsToLong).sorted().toArray());
  }

  public static int getBucketIndex(long fileId) {
    return Math.floorMod(fileId, BUCKET_COUNT);
  }

  private static String getBucketPath(int bucketIndex) {
    return FILES_PATH + "/" + HexFormat.of().toHexDigits(bucketIndex, 2);
  }

  private static String getFilePath(long fileId) {
    return getBucketPath(getBucketIndex(fileId)) + "/" + HexFormat.of().toHexDigits(fileId);
  }

  private <T> CompletableFuture<Optional<Versioned<T>>> readRecord(
      String path, BiFunction<String, byte[], T> parser) {
    return store
        .read(path)
        .thenApply(
            stored ->
                stored.map(it -> new Versioned<>(parser.apply(path, it.value()), it.version())));
  }
}
