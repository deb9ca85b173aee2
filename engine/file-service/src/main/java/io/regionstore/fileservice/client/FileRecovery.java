package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.UnknownLengthException;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.SealDecision.Response;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Seals one open file without its writer: fences the replicas, takes the longest valid prefix,
 * copies it until two servers hold it, and records its length by compare-and-set. If the copy
 * fails, it omits a tail that the other replicas prove to be unacknowledged.
 *
 * <p>Concurrent recoveries may choose different lengths. Each covers all acknowledged appends, and
 * the catalog accepts the first.
 */
final class FileRecovery {
  private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(5);

  /** How long attempts continue before the caller is told what the seal needs. */
  private static final Duration RETRY_TIME = Duration.ofSeconds(20);

  private final Environment environment;
  private final Catalog catalog;
  private final CatalogEpochCheck epochCheck;
  private final ServerDirectory directory;
  private final AwaitedServers awaitedServers;
  private final long fileId;

  FileRecovery(
      Environment environment,
      Catalog catalog,
      CatalogEpochCheck epochCheck,
      ServerDirectory directory,
      AwaitedServers awaitedServers,
      long fileId) {
    this.environment = environment;
    this.catalog = catalog;
    this.epochCheck = epochCheck;
    this.directory = directory;
    this.awaitedServers = awaitedServers;
    this.fileId = fileId;
  }

  /** Returns the sealed record. */
  CompletableFuture<FileRecord> run() {
    return Futures.retryFor(
            environment,
            RETRY_TIME,
            Futures::isTransient,
            () ->
                catalog
                    .readExistingFile(fileId)
                    .thenCompose(
                        file ->
                            file.value().hasSealedLength()
                                ? completedFuture(file.value())
                                : new Attempt(file).run()))
        .whenComplete(
            (_, failure) -> {
              if (failure == null || !Futures.isTransient(failure)) {
                awaitedServers.endWait(fileId);
              }
            });
  }

  /** One round of fences, and the steps that follow if its responses suffice. */
  private final class Attempt {
    private final Versioned<FileRecord> file;
    private final List<Response> responses = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private final Set<String> lostServerNames = new TreeSet<>();
    private final CompletableFuture<Long> decidedLength = new CompletableFuture<>();

    Attempt(Versioned<FileRecord> file) {
      this.file = file;
    }

    CompletableFuture<FileRecord> run() {
      CompletableFuture<Void> fences =
          Futures.awaitAll(
              file.value().getReplicasList().stream().map(this::fenceReplica).toList());
      return decidedLength
          .thenCompose(
              length -> {
                environment.reachFailpoint(Failpoint.SEAL_REPLICAS_FENCED);
                return checkSealIsAllowed(length)
                    .thenCompose(_ -> copyPrefixOrOmitTail(length, fences));
              })
          .thenCompose(
              sealedFile -> {
                environment.reachFailpoint(Failpoint.SEAL_PREFIX_COPIED);
                // Commit point. Before it, another recovery starts from the fences again.
                return catalog.replaceFile(fileId, file.version(), sealedFile);
              })
          .thenApply(
              sealedFile -> {
                environment.reachFailpoint(Failpoint.SEAL_COMMITTED);
                return sealedFile.value();
              });
    }

    /** Completes normally once the fence's response or failure is recorded. */
    private CompletableFuture<Void> fenceReplica(ReplicaLocation location) {
      String name = location.getServerName();
      FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();
      var completion = new CompletableFuture<Void>();
      Futures.handleOutcome(
          directory.getServer(name).call(FileMethods.FENCE, request, FENCE_TIMEOUT),
          (response, failure) -> {
            if (response != null && response.getStatus().getServerName().equals(name)) {
              responses.add(new Response(location, response.getStatus(), response.getReplica()));
            } else {
              failures.add(
                  failure != null
                      ? String.valueOf(failure.getMessage())
                      : name + ": another file server has its address");
            }
            decideLength();
            completion.complete(null);
          });
      return completion;
    }

    private CompletableFuture<Void> checkSealIsAllowed(long length) {
      checkMinLength(length);
      return checkCatalogIsCurrent();
    }

    /** The failure is transient if the file was deleted after the read of its record. */
    private void checkMinLength(long length) {
      if (length < file.value().getMinLength()) {
        throw new StoreException(
            ErrorCode.UNAVAILABLE,
            "cannot seal fileId=%d: it had at least minLength=%d, but its replicas have length=%d. They were deleted or lost"
                .formatted(fileId, file.value().getMinLength(), length));
      }
    }

    /** Every takeover seals a file first, so none proceeds on old records. */
    private CompletableFuture<Void> checkCatalogIsCurrent() {
      return epochCheck
          .checkStatuses(responses.stream().map(Response::server).toList())
          .thenRun(() -> {});
    }

    private SealDecision createDecision() {
      return new SealDecision(file.value().getReplicasList(), responses, lostServerNames);
    }

    private void decideLength() {
      SealDecision decision = createDecision();
      decision.decideLength().ifPresent(decidedLength::complete);
      boolean isRoundOver = responses.size() + failures.size() == file.value().getReplicasCount();
      if (isRoundOver && !decidedLength.isDone()) {
        // A server counts as lost only if it has failed in this round as well.
        Futures.forward(
            Futures.awaitAll(
                    decision.findAbsentServerNames().stream().map(this::addIfLost).toList())
                .thenApply(_ -> requireLength()),
            decidedLength);
      }
    }

    private CompletableFuture<Void> addIfLost(String serverName) {
      return directory
          .getServer(serverName)
          .loadRecord()
          .thenAccept(
              server -> {
                if (server.getIsDeclaredLost()) {
                  lostServerNames.add(serverName);
                }
              });
    }

    /** Returns the length to seal at, or records the wait and throws {@code UNAVAILABLE}. */
    private long requireLength() {
      SealDecision decision = createDecision();
      OptionalLong length = decision.decideLength();
      if (length.isPresent()) {
        return length.getAsLong();
      }
      recordWait(decision.findAbsentServerNames());
      List<String> unreliableNames =
          responses.stream()
              .filter(response -> !response.isIntact() || !response.isCurrent())
              .map(response -> response.location().getServerName())
              .toList();
      String message =
          "cannot seal fileId=%d: it needs the file servers %s; damaged, empty or old: %s; counted as lost: %s"
              .formatted(fileId, failures, unreliableNames, lostServerNames);
      throw failures.isEmpty()
          ? new UnknownLengthException(message)
          : new StoreException(ErrorCode.UNAVAILABLE, message);
    }

    private void recordWait(Set<String> absentNames) {
      if (absentNames.isEmpty()) {
        Set<String> diskServerNames = new TreeSet<>(lostServerNames);
        responses.stream()
            .filter(response -> !response.isCurrent())
            .forEach(response -> diskServerNames.add(response.location().getServerName()));
        awaitedServers.recordWaitForEarlierDisks(fileId, diskServerNames);
      } else {
        awaitedServers.recordWait(fileId, absentNames);
      }
    }

    /**
     * The longest replica may respond to this process, but not to the other file servers. The
     * shorter length is the one that a recovery without that replica's response would decide.
     */
    private CompletableFuture<FileRecord> copyPrefixOrOmitTail(
        long length, CompletableFuture<Void> fences) {
      return copyPrefix(length)
          .exceptionallyCompose(failure -> fences.thenCompose(_ -> omitTail(length, failure)));
    }

    private CompletableFuture<FileRecord> omitTail(long length, Throwable copyFailure) {
      OptionalLong shorterLength = createDecision().decideShorterLength(length);
      if (shorterLength.isEmpty()) {
        return CompletableFuture.failedFuture(copyFailure);
      }
      return checkSealIsAllowed(shorterLength.getAsLong())
          .thenCompose(_ -> copyPrefix(shorterLength.getAsLong()));
    }

    /** Returns the sealed record once two servers hold the first {@code length} bytes. */
    private CompletableFuture<FileRecord> copyPrefix(long length) {
      FileRecord.Builder sealedFile = file.value().toBuilder().setSealedLength(length);
      List<RemoteServer> holders =
          responses.stream()
              .filter(response -> response.isIntact() && response.replica().getLength() >= length)
              .map(response -> directory.getServer(response.location().getServerName()))
              .toList();
      if (length == 0 || holders.size() >= FileRecords.WRITE_QUORUM) {
        return completedFuture(sealedFile.build());
      }
      List<RemoteServer> listed = directory.getServers(file.value());
      directory
          .chooseServers(FileKind.LOG_SEGMENT, FileRecords.REPLICA_COUNT - listed.size(), listed)
          .forEach(server -> sealedFile.addReplicas(FileRecords.createLocation(server)));
      List<RemoteServer> sources =
          Stream.concat(holders.stream(), listed.stream()).distinct().toList();
      CopyRequest.Builder request =
          CopyRequest.newBuilder().setFileId(fileId).setLength(length).setIsRecovery(true);
      List<CompletableFuture<NoContent>> copies =
          directory.getServers(sealedFile.build()).stream()
              .filter(target -> !holders.contains(target))
              .map(target -> directory.requestCopy(target, request, sources, COPY_TIMEOUT))
              .toList();
      return Quorum.awaitQuorum(
              copies, FileRecords.WRITE_QUORUM - holders.size(), "copying fileId=" + fileId)
          .thenApply(_ -> sealedFile.build());
    }
  }
}
