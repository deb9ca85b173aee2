package io.regionstore.fileservice.server;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.WallClockService;
import io.regionstore.fileservice.ContentScanner;
import io.regionstore.fileservice.FileCallRelay;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.DiskSpace;
import io.regionstore.fileservice.disk.ReservingDisk;
import io.regionstore.fileservice.journal.Journal;
import io.regionstore.fileservice.journal.JournalRecovery;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The role that stores replicas of append-only files. Its name is its identity. */
public final class FileServer implements Service {
  /** The size of disk executor at which log commits never wait for other disk work. */
  public static final int DISK_THREAD_COUNT = 24;

  private static final Logger LOGGER = LoggerFactory.getLogger(FileServer.class);

  /** A rollback of the disk by less than this may go undetected. */
  private static final Duration DISK_EPOCH_INTERVAL = Duration.ofSeconds(2);

  private static final Duration JOIN_INTERVAL = Duration.ofMillis(500);
  private static final Duration SPACE_MEASUREMENT_INTERVAL = Duration.ofMillis(500);

  /** Writes may be waiting for the measurement that finds free space. */
  private static final Duration FULL_DISK_MEASUREMENT_INTERVAL = Duration.ofMillis(100);

  private static final Duration JOURNAL_CLEANING_INTERVAL = Duration.ofMillis(500);

  private final ProcessContext context;
  private final Disk disk;
  private final Disk journalDisk;
  private final DiskScheduler scheduler;
  private final DiskMonitor diskMonitor;
  private final Catalog catalog;
  private final Registration registration;
  private final List<Runnable> stopActions = new ArrayList<>();
  private final TaskLimiter diskEpochAdvances = new TaskLimiter(1);
  private @Nullable ReplicaStore servedStore;
  private volatile BooleanSupplier hasValidCertificate = () -> true;
  private Supplier<ContentScanner> scannerFactory = () -> ContentScanner.ACCEPT_ALL;
  private boolean isStopped;

  /** Creates a server whose journal shares {@code disk} with the other replicas. */
  public FileServer(ProcessContext context, Disk disk) {
    this(context, disk, disk);
  }

  public FileServer(ProcessContext context, Disk disk, Disk journalDisk) {
    this.context = context;
    this.disk = disk;
    this.journalDisk = journalDisk;
    this.scheduler = new DiskScheduler(context.environment());
    this.diskMonitor = new DiskMonitor(Stream.of(disk, journalDisk).distinct().toList(), scheduler);
    this.catalog = new Catalog(context.coordinationStore());
    this.registration = new Registration(context, catalog, disk, journalDisk, scheduler);
  }

  /** Completes once the server serves. Waits for the coordination store if it is unavailable. */
  @Override
  public CompletableFuture<Void> start() {
    if (context.name().contains("/")) {
      return Futures.fail(
          ErrorCode.INVALID_ARGUMENT,
          "server.name='%s' is invalid: a file server's name must not contain '/'"
              .formatted(context.name()));
    }
    WallClockService.serveWallClock(context);
    FileCallRelay.serveRelayedCalls(context.transport());
    return scheduler
        .call(Priority.URGENT, () -> StartupListing.listDisks(disk, journalDisk))
        .thenCompose(this::recoverAndRegister);
  }

  @Override
  public CompletableFuture<Void> stop() {
    isStopped = true;
    stopActions.forEach(Runnable::run);
    if (hasDiskFailed()) {
      // Any call to a failed disk may block.
      return Futures.completedVoid();
    }
    CompletableFuture<Void> recording =
        servedStore == null
            ? Futures.completedVoid()
            : new FinalLengthRecorder(context.environment(), catalog)
                .recordShutdown(context.name(), servedStore);
    return recording.thenCompose(_ -> scheduler.retireOpenFiles());
  }

  @Override
  public Optional<String> findUnreadyReason() {
    if (registration.findRollbackReason().isPresent()) {
      return registration.findRollbackReason();
    }
    if (isStopped) {
      return Optional.of("it has stopped");
    }
    return stopActions.isEmpty()
        ? Optional.of("it is registering")
        : diskMonitor.findFailureReason().or(registration.getJoinState()::findWaitReason);
  }

  @Override
  public boolean isHaltedByRollback() {
    return registration.findRollbackReason().isPresent();
  }

  /**
   * Completes once a disk has returned empty or has been replaced. The process should then exit, so
   * that its supervisor restarts it, and the checks of a start decide whether it may replace that
   * disk.
   */
  public CompletableFuture<StoreException> getDiskLoss() {
    return diskMonitor.getDiskLoss();
  }

  /** Makes the status report {@code hasValidCertificate}. May be called from any thread. */
  public void setCertificateCheck(BooleanSupplier hasValidCertificate) {
    this.hasValidCertificate = hasValidCertificate;
  }

  /** Selects the format in which replicas are verified. Must precede {@link #start}. */
  public void setScannerFactory(Supplier<ContentScanner> scannerFactory) {
    this.scannerFactory = scannerFactory;
  }

  @Override
  public boolean hasInvalidCertificate() {
    return !hasValidCertificate.getAsBoolean();
  }

  private boolean hasDiskFailed() {
    return diskMonitor.findFailureReason().isPresent();
  }

  private CompletableFuture<Void> recoverAndRegister(StartupListing listing) {
    return scheduler
        .call(
            Priority.URGENT,
            () -> JournalRecovery.recoverJournal(journalDisk, listing.journalNames()))
        .thenCompose(
            recovered ->
                registration
                    .register(listing, recovered)
                    .thenCompose(_ -> attemptJoin())
                    .thenCompose(_ -> openStore(listing, recovered)));
  }

  /** Normally ends the join before a client caches a status that accepts no files. */
  private CompletableFuture<?> attemptJoin() {
    CompletableFuture<?> attempt = registration.getJoinState().advanceJoin();
    return attempt.isDone()
        ? attempt
        : CompletableFuture.anyOf(
            attempt, Futures.sleep(context.environment().getEventLoop(), JOIN_INTERVAL));
  }

  private CompletableFuture<Void> openStore(
      StartupListing listing, JournalRecovery.Result recovered) {
    var journal =
        new Journal(context.environment(), context.settings(), journalDisk, scheduler, recovered);
    journal.getFiles().deleteLeftoverFiles(listing.journalNames());
    var space = new DiskSpace(disk, journalDisk, scheduler, context.settings());
    long incarnation = registration.getPublishedRecord().getIncarnation();
    var store =
        new ReplicaStore(
            context, disk, scheduler, space, journal, incarnation, listing.dataNames());
    return store.measureFreeSpace().thenRun(() -> startServing(store, journal));
  }

  private void startServing(ReplicaStore store, Journal journal) {
    if (isStopped) {
      return;
    }
    servedStore = store;
    diskMonitor.start(context.environment().getEventLoop(), () -> !isStopped);
    var verifier = new ContentVerifier(context.environment().getEventLoop(), scannerFactory);
    var service =
        new ReplicaService(
            context,
            catalog,
            registration,
            store,
            diskMonitor,
            verifier,
            new BatchingMode(context.environment().getEventLoop(), journal),
            () -> requestDiskEpoch(journal),
            () -> !hasInvalidCertificate());
    stopActions.add(service::stop);
    service.start();
    new Scrubber(context, disk, scheduler, store, diskMonitor, verifier).start(() -> !isStopped);
    PeriodicTasks.repeatWithDelay(
        context.environment().getEventLoop(),
        "measuring free disk space",
        () ->
            store.getSpace().acceptsLogSegments()
                ? SPACE_MEASUREMENT_INTERVAL
                : FULL_DISK_MEASUREMENT_INTERVAL,
        () -> !isStopped,
        store::measureFreeSpace);
    if (disk instanceof ReservingDisk) {
      startTask(
          "refilling the reserve file",
          SPACE_MEASUREMENT_INTERVAL,
          () -> hasDiskFailed() ? Futures.completedVoid() : store.getSpace().replenishReserves());
    }
    var cleaner =
        new JournalCleaner(
            context.environment().getEventLoop(), context.settings(), journal, store, registration);
    startTask(
        "freeing journal files",
        JOURNAL_CLEANING_INTERVAL,
        () -> cleaner.freeFiles(() -> !isStopped && !hasDiskFailed()));
    startTask("joining the cluster", JOIN_INTERVAL, registration.getJoinState()::advanceJoin);
    startTask(
        "publishing the disk epoch",
        DISK_EPOCH_INTERVAL,
        () -> diskEpochAdvances.submit(() -> advanceDiskEpoch(journal)));
  }

  private void startTask(
      String description, Duration interval, Supplier<CompletableFuture<?>> action) {
    PeriodicTasks.repeatWithDelay(
        context.environment().getEventLoop(),
        description,
        () -> interval,
        () -> !isStopped,
        action);
  }

  /**
   * Follows a new log segment, so that coordinators which lack its record count as older than this
   * disk. The periodic task reports failures.
   */
  private void requestDiskEpoch(Journal journal) {
    if (diskEpochAdvances.getWaitingCount() == 0) {
      Futures.handleOutcome(
          diskEpochAdvances.submit(() -> advanceDiskEpoch(journal)), (_, _) -> {});
    }
  }

  private CompletableFuture<Void> advanceDiskEpoch(Journal journal) {
    if (isStopped || hasDiskFailed()) {
      // A new disk epoch would make a disk that has recovered with old content pass as current.
      return Futures.completedVoid();
    }
    return registration
        .advanceDiskEpoch(journal::createCheckpoint)
        .exceptionallyCompose(
            failure -> {
              if (StoreException.getCode(failure) != ErrorCode.FENCED
                  && !(Futures.unwrap(failure) instanceof CatalogRollbackCheck.RollbackException)) {
                return failedFuture(failure);
              }
              LOGGER.error("stopping: {}", Futures.unwrap(failure).getMessage());
              return stop();
            });
  }
}
