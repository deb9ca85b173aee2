package io.regionstore.fileservice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Changes the replica sets of sealed files, and counts each server's running copies. Owned by the
 * event loop.
 *
 * <p>Several masters may change a file at once, and it may be deleted meanwhile. A server is listed
 * before it receives a copy, and is unlisted only by a compare-and-set on the version at which
 * three others confirmed theirs, with the consent of the {@link ReplicaVerifier}.
 */
final class ReplicaMover {
  private static final Duration MIN_COPY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TARGET_POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * The replica set that a file should have.
   *
   * @param sources the listed servers that have an intact replica
   * @param targets at most three servers, in distinct failure domains. Unlisted ones are responsive
   */
  record Change(long fileId, List<RemoteServer> sources, List<RemoteServer> targets) {
    List<RemoteServer> getResponsiveTargets() {
      return targets.stream().filter(RemoteServer::isResponsive).toList();
    }

    List<RemoteServer> getReceivers() {
      return getResponsiveTargets().stream().filter(target -> !sources.contains(target)).toList();
    }
  }

  private final EventLoop loop;
  private final FileServiceClient client;
  private final ReplicaVerifier verifier;
  private final Supplier<Long> repairBytesPerSecond;
  private final Set<Long> changingFileIds = new HashSet<>();
  private final Map<RemoteServer, Integer> incomingCopyCounts = new HashMap<>();
  private final Map<RemoteServer, Integer> outgoingCopyCounts = new HashMap<>();

  ReplicaMover(ProcessContext context, FileServiceClient client, ReplicaVerifier verifier) {
    this.loop = context.environment().getEventLoop();
    this.client = client;
    this.verifier = verifier;
    this.repairBytesPerSecond = context.settings().watchValue(FileServiceSettings.REPAIR_RATE);
  }

  int getIncomingCopyCount(RemoteServer server) {
    return incomingCopyCounts.getOrDefault(server, 0);
  }

  /**
   * Applies {@code change} to {@code file}, unless another change of the file is running. Passes
   * each target whose copy fails to {@code failureListener}.
   */
  CompletableFuture<Void> applyChange(
      Change change, Versioned<FileRecord> file, Consumer<RemoteServer> failureListener) {
    return changingFileIds.add(change.fileId())
        ? Futures.invoke(() -> new Execution(change, file, failureListener).run())
            .whenComplete((_, _) -> changingFileIds.remove(change.fileId()))
        : Futures.completedVoid();
  }

  /** Fails {@code copy} once {@code target} has failed, because its timeout can be minutes long. */
  static <T> CompletableFuture<T> abortOnServerFailure(
      EventLoop loop, RemoteServer target, CompletableFuture<T> copy) {
    PeriodicTasks.repeatAtInterval(
        loop,
        TARGET_POLL_INTERVAL,
        () -> !copy.isDone(),
        () -> {
          if (!target.isOperational()) {
            copy.completeExceptionally(
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "file server %s failed during a copy".formatted(target.getName())));
          }
        });
    return copy;
  }

  /** One change in progress. */
  private final class Execution {
    private final Change change;
    private final Versioned<FileRecord> file;
    private final Consumer<RemoteServer> failureListener;

    /** The least busy intact replica first. A damaged one may have a page that the others lack. */
    private final List<RemoteServer> sources;

    /** Read before the copies, so that a disk that is replaced later does not count as refilled. */
    private final List<ServerStatus> targetStatuses;

    Execution(Change change, Versioned<FileRecord> file, Consumer<RemoteServer> failureListener) {
      this.change = change;
      this.file = file;
      this.failureListener = failureListener;
      this.targetStatuses =
          change.targets().stream().flatMap(target -> target.getStatus().stream()).toList();
      this.sources =
          Stream.concat(
                  change.sources().stream()
                      .sorted(Comparator.comparing(it -> outgoingCopyCounts.getOrDefault(it, 0))),
                  client.getDirectory().getServers(file.value()).stream())
              .distinct()
              .toList();
    }

    CompletableFuture<Void> run() {
      List<RemoteServer> receivers = change.getReceivers();
      countCopies(receivers, 1);
      return Futures.invoke(this::listTargets)
          .thenCompose(
              listed ->
                  copyToTargets()
                      .thenCompose(
                          isComplete ->
                              isComplete ? verifyAndUnlist(listed) : completedFuture(listed)))
          .thenAccept(replaced -> client.getCache().putFile(change.fileId(), replaced.value()))
          .whenComplete((_, _) -> countCopies(receivers, -1));
    }

    private void countCopies(List<RemoteServer> receivers, int delta) {
      for (RemoteServer receiver : receivers) {
        incomingCopyCounts.merge(receiver, delta, Integer::sum);
        outgoingCopyCounts.merge(sources.getFirst(), delta, Integer::sum);
      }
    }

    private CompletableFuture<Versioned<FileRecord>> listTargets() {
      FileRecord.Builder extended = file.value().toBuilder();
      change.targets().stream()
          .filter(target -> !FileRecords.getServerNames(file.value()).contains(target.getName()))
          .map(target -> FileRecords.createLocation(target.getStatus().orElseThrow()))
          .forEach(extended::addReplicas);
      // If the change fails halfway, the next inventory must see the servers that it has added.
      client.getCache().putFile(change.fileId(), extended.build());
      return replaceRecord(file, extended.build());
    }

    /** Has the responsive targets confirm or make their copy, and returns whether three did. */
    private CompletableFuture<Boolean> copyToTargets() {
      return Futures.collectAll(
              change.getResponsiveTargets().stream().map(this::copyToTarget).toList())
          .thenApply(copies -> copies.size() == FileRecords.REPLICA_COUNT);
    }

    private CompletableFuture<NoContent> copyToTarget(RemoteServer target) {
      long length = file.value().getSealedLength();
      if (length == 0) {
        return completedFuture(NoContent.getDefaultInstance());
      }
      // All running copies may share the target's repair rate.
      Duration timeout =
          MIN_COPY_TIMEOUT.plusSeconds(
              FileMethods.MAX_CONCURRENT_COPIES * length / repairBytesPerSecond.get());
      CopyRequest.Builder request =
          CopyRequest.newBuilder().setFileId(change.fileId()).setLength(length);
      return abortOnServerFailure(
              loop, target, client.getDirectory().requestCopy(target, request, sources, timeout))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  failureListener.accept(target);
                }
              });
    }

    private CompletableFuture<Versioned<FileRecord>> verifyAndUnlist(Versioned<FileRecord> listed) {
      List<RemoteServer> receivers = change.getReceivers();
      return verifier
          .findIrreplaceableServers(
              change.fileId(), listed.value(), receivers.isEmpty() ? change.targets() : receivers)
          .thenCompose(irreplaceable -> unlistOthers(listed, irreplaceable));
    }

    /** The commit point. The unlisted replicas are deleted after the next inventory. */
    private CompletableFuture<Versioned<FileRecord>> unlistOthers(
        Versioned<FileRecord> listed, List<RemoteServer> irreplaceable) {
      List<String> targetNames =
          Stream.concat(change.targets().stream(), irreplaceable.stream())
              .map(RemoteServer::getName)
              .toList();
      FileRecord.Builder trimmed = listed.value().toBuilder().clearReplicas();
      listed.value().getReplicasList().stream()
          .map(this::refreshLocation)
          .filter(replica -> targetNames.contains(replica.getServerName()))
          .forEach(trimmed::addReplicas);
      return replaceRecord(listed, trimmed.build());
    }

    /** Returns the location in which a log segment's refilled replica no longer counts as lost. */
    private ReplicaLocation refreshLocation(ReplicaLocation replica) {
      if (!file.value().getIsLogSegment()) {
        return replica;
      }
      return targetStatuses.stream()
          .filter(status -> status.getServerName().equals(replica.getServerName()))
          .filter(status -> !FileRecords.isCurrent(replica, status))
          .map(FileRecords::createLocation)
          .findFirst()
          .orElse(replica);
    }

    private CompletableFuture<Versioned<FileRecord>> replaceRecord(
        Versioned<FileRecord> current, FileRecord next) {
      return next.equals(current.value())
          ? completedFuture(current)
          : client.getCatalog().replaceFile(change.fileId(), current.version(), next);
    }
  }
}
