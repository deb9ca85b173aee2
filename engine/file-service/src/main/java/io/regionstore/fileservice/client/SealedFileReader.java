package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileLocator.LocatedFile;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads any range of a sealed file, from its replicas or its shards. */
final class SealedFileReader {
  private final Environment environment;
  private final boolean isMetadata;
  private final ServerDirectory directory;
  private final SealedFileCache cache;
  private final AwaitedServers metadataWaits;
  private final FileLocator locator;
  private final HedgedReader reader;
  private final ShardReader shardReader;
  private final AlternativeReader alternativeReader;

  SealedFileReader(
      ProcessContext context,
      boolean isMetadata,
      ServerDirectory directory,
      SealedFileCache cache,
      AwaitedServers metadataWaits) {
    this.environment = context.environment();
    this.isMetadata = isMetadata;
    this.directory = directory;
    this.cache = cache;
    this.metadataWaits = metadataWaits;
    this.locator = new FileLocator(environment.getEventLoop(), directory, cache);
    this.reader = new HedgedReader(context, directory, cache);
    this.shardReader = new ShardReader(environment, directory, cache);
    this.alternativeReader = new AlternativeReader(environment.getEventLoop(), directory);
  }

  <T> CompletableFuture<T> readAndDecode(
      long fileId, long offset, int length, Function<byte[], T> decoder) {
    return read(fileId, offset, length)
        .thenCompose(
            bytes -> {
              try {
                return completedFuture(decoder.apply(bytes));
              } catch (StoreException failure) {
                return AlternativeReader.isCorruption(failure)
                    ? decodeAlternatives(fileId, offset, length, decoder, failure)
                    : failedFuture(failure);
              }
            });
  }

  CompletableFuture<byte[]> readAlternative(
      long fileId, long offset, int length, int alternativeNumber) {
    Function<LocatedFile, CompletableFuture<byte[]>> attempt =
        located -> {
          alternativeReader.requestVerification(fileId, located.file());
          FileRecord alternative =
              AlternativeReader.selectAlternative(located.file(), alternativeNumber);
          return readRange(completedFuture(alternative), fileId, offset, length);
        };
    return locateFile(fileId, offset + length)
        .thenCompose(attempt)
        .exceptionallyCompose(_ -> reloadIfReachable(fileId, offset + length).thenCompose(attempt));
  }

  void requestVerification(long fileId) {
    Futures.logFailure(
        cache
            .getFile(fileId)
            .thenAccept(file -> alternativeReader.requestVerification(fileId, file)),
        "verifying fileId=" + fileId);
  }

  private <T> CompletableFuture<T> decodeAlternatives(
      long fileId, long offset, int length, Function<byte[], T> decoder, Throwable corruption) {
    return locateFile(fileId, offset + length)
        .thenCompose(
            located ->
                alternativeReader.readAlternatives(
                    fileId,
                    located.file(),
                    corruption,
                    file ->
                        readRange(completedFuture(file), fileId, offset, length)
                            .thenApply(decoder)));
  }

  /** A master needs the coordinators anyway, and names the awaited servers from their records. */
  private CompletableFuture<LocatedFile> locateFile(long fileId, long endOffset) {
    return isMetadata
        ? cache.getFile(fileId).thenApply(LocatedFile::fromCatalog)
        : locator.getFile(fileId, endOffset);
  }

  CompletableFuture<byte[]> read(long fileId, long offset, int length) {
    return readLocatedRange(locateFile(fileId, offset + length), fileId, offset, length)
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.CORRUPTED
                    ? failedFuture(failure)
                    : FileServiceClient.retryBriefly(
                        environment,
                        () ->
                            readLocatedRange(
                                reloadIfReachable(fileId, offset + length),
                                fileId,
                                offset,
                                length)));
  }

  private CompletableFuture<LocatedFile> reloadIfReachable(long fileId, long endOffset) {
    return isMetadata
        ? cache
            .reloadFile(fileId)
            .exceptionallyCompose(failure -> cache.getFile(fileId))
            .thenApply(LocatedFile::fromCatalog)
        : locator.reloadFile(fileId, endOffset);
  }

  private CompletableFuture<byte[]> readLocatedRange(
      CompletableFuture<LocatedFile> locatedFile, long fileId, long offset, int length) {
    return locatedFile.thenCompose(
        located -> {
          CompletableFuture<byte[]> content =
              readRange(completedFuture(located.file()), fileId, offset, length);
          for (FileRecord otherLayout : located.otherLayouts()) {
            content =
                content.exceptionallyCompose(
                    _ -> readRange(completedFuture(otherLayout), fileId, offset, length));
          }
          return located.isDerived()
              ? content.exceptionallyCompose(
                  failure -> readWithCachedRecord(fileId, offset, length, failure))
              : content;
        });
  }

  /**
   * A derived record may omit intact holders, which the cached record may list. For the same
   * reason, {@code derivedFailure} proves no corruption.
   */
  private CompletableFuture<byte[]> readWithCachedRecord(
      long fileId, long offset, int length, Throwable derivedFailure) {
    return readRange(
            locator.getCachedFile(fileId, derivedFailure).thenApply(LocatedFile::file),
            fileId,
            offset,
            length)
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.CORRUPTED
                    ? Futures.fail(
                        ErrorCode.UNAVAILABLE,
                        "the catalog does not respond, and the known copies of fileId=%d are corrupt: %s"
                            .formatted(fileId, Futures.unwrap(failure).getMessage()))
                    : failedFuture(failure));
  }

  private CompletableFuture<byte[]> readRange(
      CompletableFuture<FileRecord> fileRecord, long fileId, long offset, int length) {
    return fileRecord.thenCompose(
        file -> {
          if (!file.hasSealedLength()) {
            return Futures.fail(
                ErrorCode.INVALID_ARGUMENT, "fileId=%d is not sealed".formatted(fileId));
          }
          if (offset < 0 || length < 0 || offset > file.getSealedLength() - length) {
            return Futures.fail(
                ErrorCode.INVALID_ARGUMENT,
                "offset=%d and length=%d lie outside fileId=%d, which has %d bytes"
                    .formatted(offset, length, fileId, file.getSealedLength()));
          }
          return length > 0 && length <= RangeRequest.MAX_LENGTH
              ? readFromReplicas(file, new RangeRequest(fileId, offset, length))
              : readInPieces(file, fileId, offset, new byte[length]);
        });
  }

  /** The check names the servers of other unreadable files, but it needs the metadata to run. */
  private CompletableFuture<byte[]> readFromReplicas(FileRecord file, RangeRequest range) {
    CompletableFuture<byte[]> content =
        file.hasShards() ? shardReader.read(file, range) : reader.read(file, range);
    if (!isMetadata) {
      return content;
    }
    return content.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            metadataWaits.endWait(range.fileId());
          } else {
            recordFailedRead(range.fileId(), file);
          }
        });
  }

  private void recordFailedRead(long fileId, FileRecord file) {
    List<RemoteServer> servers = directory.getServers(file);
    Set<String> replacedDiskServerNames =
        file.getReplicasList().stream()
            .filter(
                replica ->
                    directory
                        .getServer(replica.getServerName())
                        .getStatus()
                        .filter(status -> !FileRecords.isCurrent(replica, status))
                        .isPresent())
            .map(ReplicaLocation::getServerName)
            .collect(Collectors.toCollection(TreeSet::new));
    if (replacedDiskServerNames.size() >= FileRecords.WRITE_QUORUM
        && servers.stream().allMatch(RemoteServer::isOperational)) {
      metadataWaits.recordWaitForEarlierDisks(fileId, replacedDiskServerNames);
    } else {
      metadataWaits.recordWaitForAbsentServers(fileId, servers);
    }
  }

  private CompletableFuture<byte[]> readInPieces(
      FileRecord file, long fileId, long offset, byte[] content) {
    ByteBuffer target = ByteBuffer.wrap(content);
    return AsyncLoops.repeatWhile(
            environment.getEventLoop(),
            target::hasRemaining,
            () -> {
              int length = Math.min(target.remaining(), RangeRequest.MAX_LENGTH);
              return readFromReplicas(
                      file, new RangeRequest(fileId, offset + target.position(), length))
                  .thenAccept(target::put);
            })
        .thenApply(_ -> content);
  }
}
