package io.regionstore.fileservice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.fileservice.repair.RepairQueue.Category;
import io.regionstore.fileservice.repair.RepairQueue.Task;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.VerifyRequest;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Has the file servers verify the checksums in their replicas' content. A replica that may be right
 * is unlisted only after what replaces it has passed them. Owned by the event loop.
 *
 * <p>A majority proves nothing, because repair may have copied a wrong replica. So the checksums
 * decide, and a replica is marked as damaged only if another one passes them.
 */
final class ReplicaVerifier {
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_SAMPLE_COUNT = 10;

  private enum Verdict {
    VALID,
    INVALID,
    /** The server lacks some of the bytes. */
    INCOMPLETE,
    /** The server runs release 0.4.0. */
    UNSUPPORTED,
    UNKNOWN
  }

  private record Result(RemoteServer server, Verdict verdict) {
    boolean isAccepted() {
      return verdict == Verdict.VALID || verdict == Verdict.UNSUPPORTED;
    }

    boolean mayBeValid() {
      return verdict != Verdict.INVALID && verdict != Verdict.INCOMPLETE;
    }
  }

  private final EventLoop loop;
  private final ServerDirectory directory;
  private final ReferenceSource references;
  private final Supplier<Long> repairBytesPerSecond;

  /** The files whose new shards have contradicted each other, until a conversion succeeds. */
  private final Set<Long> parityMismatchFileIds = new TreeSet<>();

  /** From the last inventory. */
  private List<Long> failedVerificationFileIds = List.of();

  ReplicaVerifier(ProcessContext context, ServerDirectory directory, ReferenceSource references) {
    this.loop = context.environment().getEventLoop();
    this.directory = directory;
    this.references = references;
    this.repairBytesPerSecond = context.settings().watchValue(FileServiceSettings.REPAIR_RATE);
  }

  /** Returns the comparisons that {@code inventory} requires. */
  List<Task> createTasks(ReplicaInventory inventory) {
    parityMismatchFileIds.removeIf(
        id -> !inventory.containsFile(id) || inventory.getFileOrDefault(id).hasShards());
    Map<Long, Boolean> failures = inventory.findFailedVerifications();
    failedVerificationFileIds =
        failures.keySet().stream()
            .filter(
                id ->
                    inventory.getFileOrDefault(id).getIsLogSegment()
                        || references.isFileReferenced(id))
            .toList();
    return failedVerificationFileIds.stream()
        .filter(id -> failures.getOrDefault(id, false))
        .map(
            id ->
                new Task(
                    id,
                    Category.VERIFICATION,
                    () -> compareReplicas(id, inventory.getFileOrDefault(id))))
        .toList();
  }

  /** Returns whether shards may replace the replicas. Every build may read from any of them. */
  CompletableFuture<Boolean> areAllReplicasAccepted(long fileId, FileRecord file) {
    return compareReplicas(fileId, file)
        .thenApply(results -> results.stream().allMatch(Result::isAccepted));
  }

  /**
   * Returns the servers of {@code file} that must stay listed, although the replicas on {@code
   * replacements} are complete: none if those pass, and otherwise all that may have the right
   * bytes.
   */
  CompletableFuture<List<RemoteServer>> findIrreplaceableServers(
      long fileId, FileRecord file, List<RemoteServer> replacements) {
    if (file.getSealedLength() == 0) {
      return completedFuture(List.of());
    }
    return verifyReplicas(fileId, file, replacements)
        .thenCompose(
            results ->
                results.stream().allMatch(Result::isAccepted)
                    ? completedFuture(List.<Result>of())
                    : compareReplicas(fileId, file))
        .thenApply(
            results -> results.stream().filter(Result::mayBeValid).map(Result::server).toList());
  }

  void recordParityMismatch(long fileId) {
    parityMismatchFileIds.add(fileId);
  }

  List<String> listWarnings() {
    List<Long> fileIds =
        Stream.concat(failedVerificationFileIds.stream(), parityMismatchFileIds.stream())
            .distinct()
            .toList();
    return fileIds.isEmpty()
        ? List.of()
        : List.of(
            ("%d files have replicas or new shards that are wrong under valid page checksums,"
                    + " among them fileIds=%s: start all file servers, and test their memory")
                .formatted(fileIds.size(), fileIds.stream().limit(MAX_SAMPLE_COUNT).toList()));
  }

  /** Verifies all listed replicas, and has the wrong ones marked, so that repair replaces them. */
  private CompletableFuture<List<Result>> compareReplicas(long fileId, FileRecord file) {
    return verifyReplicas(fileId, file, directory.getServers(file))
        .thenCompose(
            results -> {
              boolean hasValidReplica =
                  results.stream().anyMatch(it -> it.verdict() == Verdict.VALID);
              return Futures.awaitAll(
                      results.stream()
                          .filter(it -> hasValidReplica && it.verdict() == Verdict.INVALID)
                          .map(it -> markDamaged(it.server(), fileId))
                          .toList())
                  .thenApply(_ -> results);
            });
  }

  private CompletableFuture<List<Result>> verifyReplicas(
      long fileId, FileRecord file, List<RemoteServer> servers) {
    VerifyRequest request =
        VerifyRequest.newBuilder().setFileId(fileId).setLength(file.getSealedLength()).build();
    return Futures.collectAll(
        servers.stream()
            .map(server -> requestVerdict(server, request).thenApply(it -> new Result(server, it)))
            .toList());
  }

  private CompletableFuture<Verdict> requestVerdict(RemoteServer server, VerifyRequest request) {
    if (!server.isOperational()) {
      return completedFuture(Verdict.UNKNOWN);
    }
    if (!server.getStatus().orElseThrow().getSupportsContentVerification()) {
      return completedFuture(Verdict.UNSUPPORTED);
    }
    // All running copies may share the server's disk.
    Duration timeout =
        MIN_CALL_TIMEOUT.plusSeconds(
            FileMethods.MAX_CONCURRENT_COPIES * request.getLength() / repairBytesPerSecond.get());
    return ReplicaMover.abortOnServerFailure(
            loop, server, server.call(FileMethods.VERIFY_CONTENT, request, timeout))
        .thenApply(response -> response.getIsValid() ? Verdict.VALID : Verdict.INVALID)
        .exceptionally(
            failure ->
                switch (StoreException.getCode(failure)) {
                  case NOT_FOUND, CORRUPTED -> Verdict.INCOMPLETE;
                  default -> Verdict.UNKNOWN;
                });
  }

  private static CompletableFuture<?> markDamaged(RemoteServer server, long fileId) {
    FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();
    return server.call(FileMethods.MARK_DAMAGED, request, MIN_CALL_TIMEOUT);
  }
}
