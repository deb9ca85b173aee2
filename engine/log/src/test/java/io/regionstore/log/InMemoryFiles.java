package io.regionstore.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Files with the contract of {@link FileService}, whose bytes and faults a test controls. */
final class InMemoryFiles {
  private static final Duration LATENCY = Duration.ofNanos(300_000);

  /** One file. Tests may change any field. */
  static final class StoredFile {
    long creatorId;
    byte[] bytes = new byte[0];
    boolean isFenced;
    boolean isSealed;
    boolean isStalled;
    boolean shouldReplace;
    boolean isWriterClosed;

    /** Completes when the file's servers have stored a catalog version. */
    CompletableFuture<Void> catalogVersionSync = Futures.completedVoid();

    /** The time that an append takes beyond a barrier's. */
    Duration syncDelay = Duration.ZERO;

    /** Whether the next append stores a random prefix of its bytes and fails. */
    boolean tearsNextAppend;
  }

  final NavigableMap<Long, StoredFile> filesById = new TreeMap<>();
  boolean isCreationStalled;

  /** How many of the next writers close because their servers store no catalog version. */
  int closingWriterCount;

  int failingReadCount;
  int appendCount;
  int barrierCount;
  long readBytes;
  private long lastFileId;

  FileService createClient(Environment environment) {
    return new Client(environment);
  }

  private StoredFile getFile(long fileId) {
    StoredFile file = filesById.get(fileId);
    if (file == null) {
      throw new StoreException(ErrorCode.NOT_FOUND, "fileId=" + fileId);
    }
    return file;
  }

  private final class Client implements FileService {
    private final Environment environment;

    Client(Environment environment) {
      this.environment = environment;
    }

    /** Runs {@code operation} between two delays, so that other processes can interleave. */
    <T> CompletableFuture<T> callRemotely(Supplier<T> operation) {
      EventLoop loop = environment.getEventLoop();
      return Futures.sleep(loop, LATENCY)
          .thenApply(_ -> operation.get())
          .thenCompose(result -> Futures.sleep(loop, LATENCY).thenApply(_ -> result));
    }

    @Override
    public CompletableFuture<FileWriter> createFile(
        FileKind kind, long creatorId, long expectedLength) {
      if (isCreationStalled) {
        return new CompletableFuture<>();
      }
      return callRemotely(
          () -> {
            var file = new StoredFile();
            file.creatorId = creatorId;
            filesById.put(++lastFileId, file);
            return new Writer(this, lastFileId, file);
          });
    }

    @Override
    public CompletableFuture<byte[]> read(long fileId, long offset, int length) {
      return callRemotely(
          () -> {
            if (failingReadCount > 0) {
              failingReadCount--;
              throw new StoreException(ErrorCode.OUTCOME_UNKNOWN, "the read timed out");
            }
            StoredFile file = getFile(fileId);
            assertThat(file.isSealed).isTrue();
            assertThat(offset + length).isLessThanOrEqualTo(file.bytes.length);
            readBytes += length;
            return Arrays.copyOfRange(file.bytes, (int) offset, (int) offset + length);
          });
    }

    @Override
    public CompletableFuture<Long> fenceAndSeal(long fileId) {
      Duration delay = Duration.ofNanos(environment.getRandom().nextLong(3_000_000));
      return Futures.sleep(environment.getEventLoop(), delay)
          .thenApply(
              _ -> {
                StoredFile file = getFile(fileId);
                file.isFenced = true;
                file.isSealed = true;
                return (long) file.bytes.length;
              });
    }

    @Override
    public Optional<ByteString> exportSealedRecord(long fileId) {
      return Optional.ofNullable(filesById.get(fileId))
          .map(file -> ByteString.copyFromUtf8(Integer.toString(file.bytes.length)));
    }

    @Override
    public long importSealedRecord(long fileId, ByteString record) {
      return Long.parseLong(record.toStringUtf8());
    }

    @Override
    public CompletableFuture<Void> loadSealedRecords(Set<Long> fileIds) {
      return Futures.completedVoid();
    }

    @Override
    public CompletableFuture<Void> deleteFile(long fileId) {
      return callRemotely(() -> Optional.ofNullable(filesById.remove(fileId)))
          .thenAccept(removed -> removed.ifPresent(file -> file.isFenced = true));
    }

    @Override
    public CompletableFuture<Void> declareServerLost(String serverName) {
      throw new UnsupportedOperationException("in-memory files have no file servers");
    }

    @Override
    public Set<String> getAwaitedDiskServerNames() {
      return Set.of();
    }

    @Override
    public Set<String> getAwaitedServerNames() {
      return Set.of();
    }

    @Override
    public CompletableFuture<List<FileSummary>> listFiles() {
      return callRemotely(
          () ->
              filesById.keySet().stream()
                  .map(
                      id ->
                          new FileSummary(
                              id,
                              FileKind.LOG_SEGMENT,
                              getFile(id).creatorId,
                              getFile(id).isSealed))
                  .toList());
    }
  }

  private final class Writer implements FileWriter {
    private final Client client;
    private final long fileId;
    private final StoredFile file;
    private boolean hasFailed;

    Writer(Client client, long fileId, StoredFile file) {
      this.client = client;
      this.fileId = fileId;
      this.file = file;
    }

    private CompletableFuture<Void> callReplicas(Runnable operation) {
      if (file.isStalled) {
        return new CompletableFuture<>();
      }
      return client
          .callRemotely(
              () -> {
                if (file.isFenced || isClosed()) {
                  throw new StoreException(ErrorCode.FENCED, "fileId=" + fileId);
                }
                operation.run();
                return true;
              })
          .thenRun(() -> {});
    }

    @Override
    public long getFileId() {
      return fileId;
    }

    @Override
    public CompletableFuture<Void> append(byte[] bytes, int offset, int length) {
      appendCount++;
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      return callReplicas(
              () -> {
                hasFailed = file.tearsNextAppend;
                int storedBytes =
                    hasFailed ? client.environment.getRandom().nextInt(length + 1) : length;
                int endOffset = file.bytes.length;
                file.bytes = Arrays.copyOf(file.bytes, endOffset + storedBytes);
                System.arraycopy(copy, 0, file.bytes, endOffset, storedBytes);
                if (hasFailed) {
                  throw new StoreException(ErrorCode.OUTCOME_UNKNOWN, "the append timed out");
                }
              })
          .thenCompose(
              _ ->
                  file.syncDelay.isZero()
                      ? Futures.completedVoid()
                      : Futures.sleep(client.environment.getEventLoop(), file.syncDelay));
    }

    @Override
    public CompletableFuture<Void> confirmNotFenced() {
      barrierCount++;
      return callReplicas(() -> {});
    }

    @Override
    public CompletableFuture<Void> checkCoordinatorsAreCurrent() {
      if (closingWriterCount > 0) {
        closingWriterCount--;
        file.isWriterClosed = true;
      }
      return Futures.completedVoid();
    }

    @Override
    public CompletableFuture<Void> advanceCatalogVersions() {
      return file.catalogVersionSync;
    }

    @Override
    public void setRetryCondition(BooleanSupplier condition) {}

    @Override
    public boolean isClosed() {
      return hasFailed || file.isWriterClosed;
    }

    @Override
    public long getUnreservedBytes() {
      return getAdmissibleBytes();
    }

    @Override
    public long getAdmissibleBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean isDiskFull() {
      return false;
    }

    @Override
    public boolean shouldReplace() {
      return file.shouldReplace || file.isWriterClosed;
    }

    @Override
    public CompletableFuture<Void> seal() {
      return callReplicas(() -> file.isSealed = true);
    }

    @Override
    public void abandon() {}
  }
}
