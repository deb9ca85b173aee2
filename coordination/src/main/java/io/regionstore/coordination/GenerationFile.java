package io.regionstore.coordination;

import io.regionstore.coordination.CoordinatorMessages.GenerationRecord;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's durable {@link GenerationRecord}. Only what is on disk can be read from it, so
 * nothing is published before it is durable. Confined to the event loop.
 *
 * <pre>
 * file "generations" = checksum:int32 formatVersion:int32 GenerationRecord
 * </pre>
 *
 * Numbers are big-endian, and the checksum is the CRC32C of all that follows it. A file that is
 * absent or fails its checksum stands for an empty disk.
 */
final class GenerationFile {
  static final String FILE_NAME = "generations";

  private static final Logger LOGGER = LoggerFactory.getLogger(GenerationFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_QUEUED_UPDATES = 64;

  private final Environment environment;
  private final Path directory;
  private GenerationRecord record;
  private CompletableFuture<Void> lastUpdate = Futures.completedVoid();
  private int queuedUpdateCount;

  private GenerationFile(Environment environment, Path directory, GenerationRecord record) {
    this.environment = environment;
    this.directory = directory;
    this.record = record;
  }

  /** Blocks. Throws if the directory belongs to another member, or to a newer format. */
  static GenerationFile open(Environment environment, Path directory, Ensemble ensemble)
      throws IOException {
    DurableFiles.createDirectories(directory);
    GenerationRecord record =
        readRecord(directory.resolve(FILE_NAME))
            .orElse(
                GenerationRecord.newBuilder()
                    .setMemberIndex(ensemble.ownIndex())
                    .addAllKnownGenerations(Collections.nCopies(ensemble.getMemberCount(), 0L))
                    .build());
    if (record.getMemberIndex() != ensemble.ownIndex()
        || record.getKnownGenerationsCount() != ensemble.getMemberCount()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s belongs to coordinator %d of %d, but this is coordinator %d of %d"
              .formatted(
                  directory,
                  record.getMemberIndex() + 1,
                  record.getKnownGenerationsCount(),
                  ensemble.ownIndex() + 1,
                  ensemble.getMemberCount()));
    }
    return new GenerationFile(environment, directory, record);
  }

  long getDiskGeneration() {
    return record.getDiskGeneration();
  }

  List<Long> getKnownGenerations() {
    return record.getKnownGenerationsList();
  }

  List<Long> getServedGenerations() {
    return record.getServedGenerationsList();
  }

  /** Returns whether this member is known to have reached a generation that its disk lacks. */
  boolean isDiskOld() {
    return record.getKnownGenerations(record.getMemberIndex()) > record.getDiskGeneration();
  }

  /** Raises each known generation to that in {@code generations}, which is by member index. */
  CompletableFuture<Void> mergeGenerations(List<Long> generations) {
    return updateRecord(
        builder -> {
          for (int index = 0; index < builder.getKnownGenerationsCount(); index++) {
            builder.setKnownGenerations(
                index, Math.max(builder.getKnownGenerations(index), generations.get(index)));
          }
        });
  }

  /**
   * Starts the next generation, unless the disk has turned out to be old.
   *
   * @param isServing whether this member is in a quorum
   */
  CompletableFuture<Void> advanceGeneration(boolean isServing) {
    return updateRecord(
        builder -> {
          if (!isDiskOld()) {
            passKnownGeneration(builder);
          }
          if (isServing) {
            builder
                .clearServedGenerations()
                .addAllServedGenerations(builder.getKnownGenerationsList());
          }
        });
  }

  /** Makes an old disk current. Its ZooKeeper data must have been retired. */
  CompletableFuture<Void> renewDisk() {
    return updateRecord(GenerationFile::passKnownGeneration);
  }

  /** Completes when every update that was requested so far has ended. */
  CompletableFuture<Void> awaitUpdates() {
    return lastUpdate.exceptionally(_ -> null);
  }

  private static void passKnownGeneration(GenerationRecord.Builder builder) {
    long generation = builder.getKnownGenerations(builder.getMemberIndex()) + 1;
    builder.setDiskGeneration(generation).setKnownGenerations(builder.getMemberIndex(), generation);
  }

  private CompletableFuture<Void> updateRecord(Consumer<GenerationRecord.Builder> change) {
    if (queuedUpdateCount >= MAX_QUEUED_UPDATES) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "writes to " + directory + " are stalled");
    }
    queuedUpdateCount++;
    lastUpdate =
        awaitUpdates()
            .thenCompose(_ -> writeRecord(change))
            .whenComplete((_, _) -> queuedUpdateCount--);
    return lastUpdate;
  }

  private CompletableFuture<Void> writeRecord(Consumer<GenerationRecord.Builder> change) {
    GenerationRecord.Builder builder = record.toBuilder();
    change.accept(builder);
    GenerationRecord newRecord = builder.build();
    if (newRecord.equals(record)) {
      return Futures.completedVoid();
    }
    return DiskTasks.runOnDisk(
            environment,
            () -> DurableFiles.replaceFile(directory.resolve(FILE_NAME), encodeRecord(newRecord)))
        .thenRun(() -> record = newRecord);
  }

  private static byte[] encodeRecord(GenerationRecord record) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + record.getSerializedSize());
    buffer.putInt(0).putInt(FORMAT_VERSION).put(record.toByteArray());
    return buffer.putInt(0, computeChecksum(buffer.array())).array();
  }

  static Optional<GenerationRecord> readRecord(Path file) throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    byte[] content = Files.readAllBytes(file);
    ByteBuffer buffer = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES || buffer.getInt() != computeChecksum(content)) {
      LOGGER.warn("{} fails its checksum, so this disk counts as empty", file);
      return Optional.empty();
    }
    int formatVersion = buffer.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has format version %d, expected %d".formatted(file, formatVersion, FORMAT_VERSION));
    }
    return Optional.of(GenerationRecord.parseFrom(buffer));
  }

  private static int computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
