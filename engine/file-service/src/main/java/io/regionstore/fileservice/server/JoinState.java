package io.regionstore.fileservice.server;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.client.JoinWitnesses;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.runtime.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks whether this server's last join still lacks its {@link JoinWitnesses}. The server's record
 * names that join until they suffice, so a restart does not end the wait. Owned by the event loop.
 */
final class JoinState {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinState.class);

  private final ProcessContext context;
  private final Catalog catalog;
  private boolean isClusterNew;
  private long joinDiskEpoch;
  private @Nullable JoinWitnesses witnesses;
  private CompletableFuture<Void> request = Futures.completedVoid();
  private String lastWarning = "";

  JoinState(ProcessContext context, Catalog catalog) {
    this.context = context;
    this.catalog = catalog;
  }

  /**
   * Precedes a first registration. That needs no witnesses before the cluster's first file, because
   * coordinators from that time have nothing to serve or delete.
   */
  CompletableFuture<Void> readClusterState() {
    return catalog.listBuckets().thenAccept(buckets -> isClusterNew = buckets.isEmpty());
  }

  /** Returns {@code join_disk_epoch} for the record that succeeds {@code stored}. */
  long chooseJoinDiskEpoch(ServerRecord stored, long nextDiskEpoch) {
    if ((stored.getIncarnation() == 0 && !isClusterNew) || stored.getIsDeclaredLost()) {
      return nextDiskEpoch;
    }
    boolean isComplete = stored.getJoinDiskEpoch() == joinDiskEpoch && !isJoining();
    return isComplete ? 0 : stored.getJoinDiskEpoch();
  }

  void acceptPublishedRecord(ServerRecord published) {
    if (published.getJoinDiskEpoch() != joinDiskEpoch) {
      joinDiskEpoch = published.getJoinDiskEpoch();
      witnesses = joinDiskEpoch == 0 ? null : new JoinWitnesses(context, catalog);
    }
  }

  boolean isJoining() {
    return findPendingWitnesses().isPresent();
  }

  Optional<String> findWaitReason() {
    return findPendingWitnesses().map(JoinWitnesses::describeWait);
  }

  /** Completes once the join is complete, or one round of requests has ended. Never fails. */
  CompletableFuture<?> advanceJoin() {
    JoinWitnesses pending = findPendingWitnesses().orElse(null);
    if (pending == null) {
      return Futures.completedVoid();
    }
    if (request.isDone()) {
      request = Futures.awaitEnd(pending.requestWitnesses().thenRun(this::reportWait));
    }
    return CompletableFuture.anyOf(request, pending.getCompletion());
  }

  private void reportWait() {
    String reason = findWaitReason().orElse(lastWarning);
    if (!reason.equals(lastWarning)) {
      LOGGER.warn("{}: {}", context.name(), reason);
      lastWarning = reason;
    }
  }

  private Optional<JoinWitnesses> findPendingWitnesses() {
    return Optional.ofNullable(witnesses).filter(it -> !it.getCompletion().isDone());
  }
}
