package io.regionstore.fileservice;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.disk.LogSpace;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Replicated append-only files, as their users see them.
 *
 * <p>A call rides out the failure of one replica. If it cannot proceed, it fails within a bounded
 * time with {@code UNAVAILABLE} or {@code OUTCOME_UNKNOWN} and a message that names what it needs.
 * Every call but {@link #createFile} is idempotent.
 */
public interface FileService {
  /** No file server lets a larger spill of a region server use its reserve file. */
  long MAX_SMALL_SPILL_BYTES = LogSpace.getMaxSmallSpillBytes(Long.MAX_VALUE);

  /**
   * Creates an empty file with a new positive id, on responsive file servers.
   *
   * @param creatorId the incarnation id of the caller, which the catalog records
   * @param expectedLength an estimate that lets file servers reuse disk space, or 0
   */
  CompletableFuture<FileWriter> createFile(FileKind kind, long creatorId, long expectedLength);

  /** Creates a file of unknown length. */
  default CompletableFuture<FileWriter> createFile(FileKind kind, long creatorId) {
    return createFile(kind, creatorId, /* expectedLength= */ 0);
  }

  /** Creates a store file that may use the space which file servers keep for recovery. */
  default CompletableFuture<FileWriter> createSpillFile(long creatorId, long expectedLength) {
    return createFile(FileKind.STORE_FILE, creatorId, expectedLength);
  }

  /** Returns an estimate of how many bytes of spill files fit in the whole cluster. */
  default long getSpillCapacityBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns whether too few file servers have space for a store file that is not a spill. */
  default boolean lacksStoreFileSpace() {
    return false;
  }

  /** Returns whether too few file servers have space for the appends of region servers' logs. */
  default boolean lacksRegionLogSpace() {
    return false;
  }

  /**
   * Returns exactly {@code length} verified bytes of a sealed file. Fails with {@code NOT_FOUND} if
   * the file was deleted.
   */
  CompletableFuture<byte[]> read(long fileId, long offset, int length);

  /**
   * As {@link #read} if {@code alternativeNumber} is 0. A caller that has found a wrong checksum in
   * the content passes 1, 2 and so on. Each reads one replica or omits one shard, modulo their
   * count, and requests a verification.
   */
  default CompletableFuture<byte[]> readAlternative(
      long fileId, long offset, int length, int alternativeNumber) {
    return read(fileId, offset, length);
  }

  /**
   * As {@link #read}, and applies {@code decoder}. If that throws {@code CORRUPTED}, it is applied
   * to the same range from each other replica or combination of shards.
   */
  default <T> CompletableFuture<T> readAndDecode(
      long fileId, long offset, int length, Function<byte[], T> decoder) {
    return read(fileId, offset, length).thenApply(decoder);
  }

  /**
   * Has repair replace those replicas of a sealed file that fail the checksums in their content.
   */
  default void requestVerification(long fileId) {}

  /**
   * Fences the file's writer, seals the file unless it is sealed, and returns its length. That
   * length includes every acknowledged append, and may end inside a later one.
   */
  CompletableFuture<Long> fenceAndSeal(long fileId);

  /** Returns whether the catalog has the file, with a length. */
  default CompletableFuture<Boolean> isSealed(long fileId) {
    return listFiles()
        .thenApply(files -> files.stream().anyMatch(it -> it.fileId() == fileId && it.isSealed()));
  }

  /** Returns the catalog record of a sealed file, if this process has it in memory. */
  Optional<ByteString> exportSealedRecord(long fileId);

  /**
   * Takes a result of {@link #exportSealedRecord} from any process, so that reads need no call to
   * the catalog. Returns the file's length.
   */
  long importSealedRecord(long fileId, ByteString record);

  /** Caches the records of those of {@code fileIds} that exist, so that reads need no catalog. */
  CompletableFuture<Void> loadSealedRecords(Set<Long> fileIds);

  /** Deletes a file permanently. Succeeds if it is absent. */
  CompletableFuture<Void> deleteFile(long fileId);

  /** Returns every file in the catalog. */
  CompletableFuture<List<FileSummary>> listFiles();

  /**
   * Records durably that the disk of the file server {@code serverName} will not return. No seal in
   * any process then waits for the server, it is no longer listed, and repair replaces its replicas
   * without delay. If the server runs again, it revokes the declaration.
   *
   * <p>Fails with {@code NOT_FOUND} if no file server has ever had that name, and with {@code
   * INVALID_ARGUMENT} if the server responds.
   */
  CompletableFuture<Void> declareServerLost(String serverName);

  /** Returns the absent file servers that a seal in this process waits for, sorted by name. */
  Set<String> getAwaitedServerNames();

  /** Returns the file servers whose replaced or lost disks this process waits for, sorted. */
  Set<String> getAwaitedDiskServerNames();

  /** Selects how a file's replicas are written. */
  enum FileKind {
    /** Many small appends, each durable with the lowest latency. */
    LOG_SEGMENT,
    /** Large appends whose I/O must not delay any log. */
    STORE_FILE
  }

  /** A catalog entry. */
  record FileSummary(long fileId, FileKind kind, long creatorId, boolean isSealed) {}
}
