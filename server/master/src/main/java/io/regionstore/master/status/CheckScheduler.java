package io.regionstore.master.status;

import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.CheckReports;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs one check at a time, because each indexes a copy of the metadata. The requests that arrive
 * meanwhile share the next run. While the metadata log is stalled, or the coordinators are
 * unreachable, they get the cause instead.
 */
public final class CheckScheduler {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Exceeds the time for which a file server that has returned still counts as unreachable. */
  private static final Duration NO_QUORUM_REPORT_DELAY = Duration.ofSeconds(3);

  private static final Duration FULL_DISK_REPORT_DELAY = Duration.ofSeconds(5);

  /** Below a client's default timeout of 30 s. */
  private static final Duration STALL_REPORT_DELAY = Duration.ofSeconds(20);

  /** Exceeds a leader election. Counted in polls, so that a pause of this process adds one. */
  private static final Duration COORDINATION_OUTAGE_REPORT_DELAY = Duration.ofSeconds(8);

  private final MetadataStore store;
  private final MetadataRegion metadataRegion;
  private final FileServiceClient fileService;
  private final Supplier<CompletableFuture<CheckReport>> check;
  private final List<CompletableFuture<CheckReport>> runningRequests = new ArrayList<>();
  private final List<CompletableFuture<CheckReport>> queuedRequests = new ArrayList<>();
  private boolean isRunning;
  private long lastRegistryReadCount;
  private Duration coordinationOutage = Duration.ZERO;

  public CheckScheduler(
      MetadataStore store,
      MetadataRegion metadataRegion,
      FileServiceClient fileService,
      Supplier<CompletableFuture<CheckReport>> check) {
    this.store = store;
    this.metadataRegion = metadataRegion;
    this.fileService = fileService;
    this.check = check;
  }

  /** Returns the report of a check that starts after this call, or the reason why none can run. */
  public CompletableFuture<CheckReport> requestCheck() {
    var report = new CompletableFuture<CheckReport>();
    queuedRequests.add(report);
    startNextCheck();
    return report;
  }

  private void startNextCheck() {
    if (isRunning || queuedRequests.isEmpty()) {
      return;
    }
    isRunning = true;
    runningRequests.addAll(queuedRequests);
    queuedRequests.clear();
    if (metadataRegion.isNearLimitOnFullDisks()) {
      reportStall(describeFlushStall(store.getStallDuration()));
    }
    CompletableFuture<CheckReport> report = Futures.invoke(check);
    PeriodicTasks.repeatAtInterval(
        store.getTerm().getLoop(),
        POLL_INTERVAL,
        () -> !report.isDone() && store.getTerm().isActive(),
        () -> pollCoordinationOutage().or(this::findStallCause).ifPresent(this::reportStall));
    store
        .getTerm()
        .runInBackground(
            Futures.awaitEnd(report)
                .thenRun(
                    () -> {
                      completeRequests(runningRequests, report);
                      isRunning = false;
                      startNextCheck();
                    }),
            "starting the next check");
  }

  private void reportStall(String cause) {
    CompletableFuture<CheckReport> report =
        CompletableFuture.completedFuture(
            CheckReports.createUnverifiedReport(
                "AVAILABLE: %s, so the other invariants and the counts are not verified"
                    .formatted(cause)));
    completeRequests(runningRequests, report);
    completeRequests(queuedRequests, report);
  }

  /** A check retries its reads of the coordination store until the term ends. */
  private Optional<String> pollCoordinationOutage() {
    long readCount = store.getTerm().getRegistryReadCount();
    coordinationOutage =
        readCount == lastRegistryReadCount ? coordinationOutage.plus(POLL_INTERVAL) : Duration.ZERO;
    lastRegistryReadCount = readCount;
    return coordinationOutage.compareTo(COORDINATION_OUTAGE_REPORT_DELAY) < 0
        ? Optional.empty()
        : Optional.of(
            "%s has reached no quorum of the coordinators for at least %d s"
                .formatted(store.getTerm().getContext().name(), coordinationOutage.toSeconds()));
  }

  private Optional<String> findStallCause() {
    Duration stall = store.getStallDuration();
    List<String> fullServerNames = fileService.listServersBlockingMetadata();
    if (!fullServerNames.isEmpty() && stall.compareTo(FULL_DISK_REPORT_DELAY) >= 0) {
      return Optional.of(
          "the disks of %s are too full for the metadata log".formatted(fullServerNames));
    }
    List<FileServerSummary> servers = fileService.listFileServers();
    boolean hasWriteQuorum =
        servers.stream()
                .filter(server -> !isUnavailable(server))
                .map(FileServerSummary::failureDomain)
                .distinct()
                .count()
            >= FileRecords.WRITE_QUORUM;
    if (stall.compareTo(hasWriteQuorum ? STALL_REPORT_DELAY : NO_QUORUM_REPORT_DELAY) < 0) {
      return Optional.empty();
    }
    if (hasWriteQuorum && metadataRegion.isAwaitingFlush()) {
      return Optional.of(describeFlushStall(stall));
    }
    List<String> serverNames =
        servers.stream()
            .filter(CheckScheduler::isUnavailable)
            .map(FileServerSummary::name)
            .toList();
    return Optional.of(
        "the metadata log has had no write quorum for at least %d s, and %s"
            .formatted(
                stall.toSeconds(),
                serverNames.isEmpty()
                    ? "all file servers respond to probes"
                    : "the file servers " + serverNames + " are unreachable or have failed disks"));
  }

  private String describeFlushStall(Duration stall) {
    List<String> fullServerNames = fileService.listServersBlockingStoreFiles();
    return fullServerNames.isEmpty()
        ? "commits have waited for a flush of the metadata region for at least %d s"
            .formatted(stall.toSeconds())
        : "the disks of %s are too full for a flush of the metadata region"
            .formatted(fullServerNames);
  }

  private static boolean isUnavailable(FileServerSummary server) {
    return server.state() == FileServerSummary.State.UNREACHABLE
        || server.state() == FileServerSummary.State.DISK_FAILED;
  }

  private static void completeRequests(
      List<CompletableFuture<CheckReport>> requests, CompletableFuture<CheckReport> report) {
    requests.forEach(request -> Futures.forward(report, request));
    requests.clear();
  }
}
