package io.regionstore.master.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService;
import io.regionstore.log.LogService;
import io.regionstore.log.WriteAheadLog;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.region.RegionHost;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.ProcessBudgets;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The one region of the metadata table, in a {@link RegionHost} on this term's log. {@link
 * MetadataEntries} defines its rows. The root record carries the format version.
 */
public final class MetadataRegion implements MetadataStorage {
  public static final long TABLE_ID = DataMethods.METADATA_TABLE_ID;
  public static final long REGION_ID = 1;

  /** Bounds the log that the next master replays before it is active. */
  private static final long MAX_FLUSH_SIZE_BYTES = 16 << 20;

  /** Every row is also in the {@link MetadataState}, so a larger cache would only fill the heap. */
  private static final long MAX_BLOCK_CACHE_BYTES = 32 << 20;

  /** In a smaller heap, the flush size and the block cache shrink in proportion. */
  private static final long UNSCALED_HEAP_BYTES = 1000 << 20;

  private static final double MIN_HEAP_SCALE = 0.125;

  /** Commits wait above this share. A flush of all regions rewrites every record within seconds. */
  private static final int MEMTABLE_HEAP_DIVISOR = 10;

  private static final long MIN_MEMTABLE_BYTES = 16 << 20;

  /** A low limit for users' rows must not reject a region's record, which grows with its files. */
  private static final long MIN_ROW_LIMIT_BYTES = 32 << 20;

  /** Smaller files load sooner in one scan than after the search for split keys. */
  private static final int MIN_CONCURRENT_PAGE_COUNT = 4;

  /** Leaves room for purges and takeovers while full disks prevent the flush. */
  private static final int FULL_DISK_LIMIT_FACTOR = 2;

  public static final TableSchema SCHEMA =
      TableSchema.newBuilder()
          .setTableId(TABLE_ID)
          .setName(DataMethods.METADATA_TABLE_NAME)
          .setVersion(1)
          .addFamilies(
              FamilySchema.newBuilder().setFamilyId(MetadataEntries.FAMILY_ID).setName("metadata"))
          .setLastFamilyId(MetadataEntries.FAMILY_ID)
          .setMaxRegionSizeBytes(Long.MAX_VALUE)
          .build();

  private final MasterTerm term;
  private final WriteAheadLog log;
  private final MetadataStore rootStore;
  private final FileService fileService;
  private final RegionHost host;

  private ObjLongConsumer<ByteWriter> durableEntryListener = (_, _) -> {};
  private boolean isWriteRejected;

  public MetadataRegion(
      MasterTerm term,
      WriteAheadLog log,
      LogService logService,
      FileService fileService,
      MetadataStore rootStore) {
    this.term = term;
    this.log = log;
    this.rootStore = rootStore;
    this.fileService = fileService;
    host =
        new RegionHost(
            adjustSettings(term),
            new ProcessBudgets(),
            log,
            logService,
            fileService,
            rootStore,
            new View());
    term.addCleanup(host::close);
  }

  /** Opens the region, which replays its predecessors' logs. */
  public CompletableFuture<Void> open() {
    return term.retry(() -> host.openRegions(List.of(getRecord())));
  }

  /** Loads every row of the open region. */
  public CompletableFuture<MetadataState> loadState() {
    var loader =
        new MetadataLoader(
            term, range -> term.retry(() -> host.findSplitKey(REGION_ID, range)), this::scanPage);
    return loader.loadState(/* isConcurrent= */ hasManyPages());
  }

  public static StoreException createReadOnlyError() {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT, "table '" + SCHEMA.getName() + "' is read-only");
  }

  /** Passes the row entries of each later write, with their LSN, once they are durable. */
  public void setDurableEntryListener(ObjLongConsumer<ByteWriter> listener) {
    durableEntryListener = listener;
  }

  public RegionRecord getRecord() {
    return getRecord(rootStore);
  }

  public static RegionRecord getRecord(MetadataStore rootStore) {
    return requireNonNull(rootStore.getState().findRegion(REGION_ID));
  }

  public MetadataStore getRootStore() {
    return rootStore;
  }

  public Duration getLogStallDuration() {
    return log.getStallDuration();
  }

  public List<Long> listUnsealedSegmentIds() {
    return log.listUnsealedSegmentIds();
  }

  /**
   * Throws {@code UNAVAILABLE} if full disks could make a commit wait while its range is offline,
   * or if it could take the space that a purge needs.
   */
  public void checkSpaceForTransition() {
    if (fileService.lacksRegionLogSpace() || isNearLimitOnFullDisks()) {
      throw CommitQueue.createFullDiskError();
    }
  }

  /** Returns whether the memtables are nearly full, and full disks may prevent their flush. */
  public boolean isNearLimitOnFullDisks() {
    return host.getAdmission().checkHostForYieldingWrite() != null
        && fileService.lacksStoreFileSpace();
  }

  /** Returns whether the last write attempt was rejected, and the log is not the cause. */
  public boolean isAwaitingFlush() {
    return isWriteRejected && log.getPendingBytes() == 0;
  }

  public CompletableFuture<GetResponse> get(GetRequest request) {
    return convertFenceFailure(host.get(request));
  }

  public CompletableFuture<ScanResponse> scan(ScanRequest request) {
    return convertFenceFailure(host.scan(request));
  }

  public CompletableFuture<MultiScanResponse> scanRanges(MultiScanRequest request) {
    return convertFenceFailure(host.scanRanges(request));
  }

  @Override
  public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
    ByteWriter entries = MetadataEntries.encodeChanges(changes);
    var request =
        new WriteRequest(TABLE_ID, SCHEMA.getVersion(), entries.getArray(), entries.getLength());
    return term.retry(
        () ->
            attemptWrite(request)
                .thenAccept(
                    response -> {
                      isWriteRejected = response.getRejectionsCount() > 0;
                      if (isWriteRejected) {
                        throw createRejectionError(response.getRejections(0));
                      }
                      durableEntryListener.accept(entries, log.getLastLsn());
                    }));
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return log.awaitReadBarrier();
  }

  private static ProcessContext adjustSettings(MasterTerm term) {
    ProcessContext context = term.getContext();
    Settings settings = context.settings();
    double heapScale =
        Math.clamp((double) term.getHeapBytes() / UNSCALED_HEAP_BYTES, MIN_HEAP_SCALE, 1);
    long maxFlushSizeBytes = (long) (heapScale * MAX_FLUSH_SIZE_BYTES);
    long flushSizeBytes = Math.min(settings.get(RegionSettings.FLUSH_SIZE), maxFlushSizeBytes);
    // A smaller log overflows during one flush, and regions stay offline for the rejected commits.
    long logMaxSizeBytes = Math.max(settings.get(RegionSettings.LOG_MAX_SIZE), maxFlushSizeBytes);
    long cacheBytes =
        Math.min(
            settings.get(StorageSettings.BLOCK_CACHE_SIZE),
            (long) (heapScale * MAX_BLOCK_CACHE_BYTES));
    long memtableBytes =
        Math.min(
            settings.get(RegionSettings.MEMTABLE_MEMORY),
            Math.max(MIN_MEMTABLE_BYTES, term.getHeapBytes() / MEMTABLE_HEAP_DIVISOR));
    long maxRowBytes = Math.max(settings.get(StorageSettings.MAX_ROW_SIZE), MIN_ROW_LIMIT_BYTES);
    return context.withSettings(
        settings
            // No command compacts this region, and a rejected write would stop every commit.
            .withValue(RegionSettings.AUTOMATIC_COMPACTION, "true")
            .withValue(RegionSettings.MAX_FILE_COUNT, Integer.toString(Integer.MAX_VALUE))
            .withValue(StorageSettings.MAX_ROW_SIZE, Long.toString(maxRowBytes))
            .withValue(RegionSettings.MEMTABLE_MEMORY, Long.toString(memtableBytes))
            .withValue(RegionSettings.FLUSH_SIZE, Long.toString(flushSizeBytes))
            .withValue(RegionSettings.LOG_MAX_SIZE, Long.toString(logMaxSizeBytes))
            .withValue(StorageSettings.BLOCK_CACHE_SIZE, Long.toString(cacheBytes)));
  }

  private CompletableFuture<WriteResponse> attemptWrite(WriteRequest request) {
    WriteAdmission admission = host.getAdmission();
    admission.setLimitFactor(isNearLimitOnFullDisks() ? FULL_DISK_LIMIT_FACTOR : 1);
    return host.writeAtomically(request);
  }

  /** Pages hold uncompressed cells. A file of format version 1 states only its stored size. */
  private boolean hasManyPages() {
    List<FileReference> files = getRecord().getFilesList();
    long cellBytes =
        files.stream()
            .flatMap(file -> file.getFamilyTimeRangesList().stream())
            .mapToLong(FamilyTimeRange::getCellBytes)
            .sum();
    return Math.max(cellBytes, FileReferences.sumSizes(files))
        >= MIN_CONCURRENT_PAGE_COUNT * term.getSetting(StorageSettings.SCAN_PAGE_SIZE);
  }

  private CompletableFuture<ScanResponse> scanPage(KeyRange range) {
    ScanRequest request =
        ScanRequest.newBuilder()
            .setTableId(TABLE_ID)
            .setSchemaVersion(SCHEMA.getVersion())
            .setStartKey(range.start())
            .setEndKey(range.end())
            .build();
    return term.retry(
        () ->
            host.scan(request)
                .thenApply(
                    page -> {
                      if (page.hasRejection()) {
                        throw createRejectionError(page.getRejection());
                      }
                      return page;
                    }));
  }

  /** {@code FENCED} concerns this master; for its caller it means only "ask the next master". */
  private static <T> CompletableFuture<T> convertFenceFailure(CompletableFuture<T> response) {
    return response.exceptionallyCompose(
        failure ->
            StoreException.getCode(failure) == ErrorCode.FENCED
                ? Futures.fail(ErrorCode.UNAVAILABLE, "this master has been deposed")
                : response);
  }

  private static StoreException createRejectionError(Rejection rejection) {
    boolean isRetryable =
        rejection.getReason() == Rejection.Reason.OVERLOADED
            || rejection.getReason() == Rejection.Reason.OFFLINE;
    return new StoreException(
        isRetryable ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL,
        "the metadata region rejected the request with "
            + rejection.getReason()
            + " "
            + rejection.getMessage());
  }

  /** The metadata has no age limit, assigned timestamp or operation id, so it needs no time. */
  private record View() implements ClusterView {
    @Override
    public @Nullable TableSchema findSchema(long tableId) {
      return tableId == TABLE_ID ? SCHEMA : null;
    }

    @Override
    public @Nullable RegionLocation findLocation(long tableId, ByteString key, boolean isReverse) {
      return null;
    }

    @Override
    public long getClusterTimeMicros() {
      return 0;
    }

    @Override
    public ClusterTimes getClusterTimes() {
      return ClusterTimes.createWithoutSteps(0);
    }
  }
}
