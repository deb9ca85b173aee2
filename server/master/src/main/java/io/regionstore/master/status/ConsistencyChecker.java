package io.regionstore.master.status;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.log.LogService;
import io.regionstore.master.recovery.InheritedOutages;
import io.regionstore.master.recovery.ServerRecovery;
import io.regionstore.master.recovery.SplitResolver;
import io.regionstore.master.store.CommitRules;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.table.MergeCoordinator;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Verifies the invariants on one snapshot of the metadata.
 *
 * <p>The file service's inventory is collected after the snapshot, by when a file may have been
 * compacted away and collected. A file is therefore reported only if it is still referenced after
 * the inventory: a removed reference never returns, so it was referenced throughout.
 */
public final class ConsistencyChecker {
  private static final Duration MAX_SETTLING_TIME = Duration.ofSeconds(30);
  private static final int MAX_REPORTED_VIOLATIONS = 1_000;
  private static final int MAX_GARBAGE_SAMPLE_COUNT = 10;

  private final MasterTerm term;
  private final MetadataStore store;
  private final List<MetadataState> states;
  private final ServerRecovery recovery;
  private final InheritedOutages inheritedOutages;
  private final Supplier<CompletableFuture<Set<Long>>> unsealedSegmentIdSupplier;
  private final SplitResolver splitResolver;
  private final MergeCoordinator merges;
  private final FileServiceClient fileService;
  private final LogService logService;
  private final FileRepairer repairer;

  /**
   * The first of {@code stores} is the metadata table, and the second is the root record. {@code
   * unsealedSegmentIdSupplier} returns the open segments in which writers have acknowledged
   * entries.
   */
  public ConsistencyChecker(
      MasterTerm term,
      List<MetadataStore> stores,
      ServerRecovery recovery,
      InheritedOutages inheritedOutages,
      Supplier<CompletableFuture<Set<Long>>> unsealedSegmentIdSupplier,
      SplitResolver splitResolver,
      MergeCoordinator merges,
      FileServiceClient fileService,
      LogService logService,
      FileRepairer repairer) {
    this.term = term;
    this.store = stores.getFirst();
    this.states = stores.stream().map(MetadataStore::getState).toList();
    this.recovery = recovery;
    this.inheritedOutages = inheritedOutages;
    this.unsealedSegmentIdSupplier = unsealedSegmentIdSupplier;
    this.splitResolver = splitResolver;
    this.merges = merges;
    this.fileService = fileService;
    this.logService = logService;
    this.repairer = repairer;
  }

  public CompletableFuture<CheckReport> checkCluster() {
    return inheritedOutages
        .awaitSettled()
        .thenCompose(_ -> recovery.refreshUnservedRegions(MAX_SETTLING_TIME))
        .thenCompose(_ -> store.read(this::takeSnapshot))
        .thenCompose(
            snapshot ->
                collectStorageInventory()
                    .thenCompose(inventory -> checkSnapshot(snapshot, inventory)));
  }

  public int countGarbage() {
    return states.stream().mapToInt(MetadataState::getGarbageCount).sum();
  }

  /**
   * Returns the violations that the rows of {@code state} show by themselves, without its indexes.
   */
  public static List<String> findViolations(MetadataState state, List<TableSchema> schemas) {
    var violations = new ArrayList<String>();
    var regionsByTableId = new TreeMap<Long, List<RegionRecord>>();
    Set<MetadataRow> garbageRows =
        state.getRows().stream().filter(MetadataRows::isGarbage).collect(Collectors.toSet());
    Set<Long> garbageFileIds =
        garbageRows.stream()
            .filter(MetadataRow::hasGarbageFileId)
            .map(MetadataRow::getGarbageFileId)
            .collect(Collectors.toSet());
    for (MetadataRow row : state.getRows()) {
      FileReferences.listAllFiles(MetadataRows.getRegionRecord(row)).stream()
          .filter(file -> garbageFileIds.contains(file.getFileId()))
          .forEach(
              file -> violations.add(describeFile(state, row, file.getFileId(), "is garbage")));
    }
    for (SnapshotRecord snapshot : state.getSnapshots().getRecords()) {
      SnapshotSummary summary = snapshot.getSummary();
      List<RegionRecord> regions =
          state.getSnapshots().streamRegionRecords(summary.getSnapshotId(), 0).toList();
      if (!snapshot.getIsLoading() && !CommitRules.isTiling(KeyRange.ALL, regions)) {
        violations.add(
            "TILING: the regions of snapshot '" + summary.getName() + "' have a gap or an overlap");
      }
    }
    for (RegionRecord region : listRegions(state)) {
      regionsByTableId.computeIfAbsent(region.getTableId(), id -> new ArrayList<>()).add(region);
      for (FileReference file : region.getFilesList()) {
        // A merge would make the rows beyond the region's range visible.
        KeyRange bounds = KeyRange.of(file);
        if (!KeyRange.of(region).encloses(bounds)) {
          String finding = "names fileId=" + file.getFileId() + " with the wider bounds " + bounds;
          violations.add(describe("TILING", region, finding));
        }
      }
      for (RedoPoint redo : region.getRedoPointsList()) {
        if (garbageRows.contains(MetadataRows.ofGarbageLog(redo.getLogId()))) {
          violations.add(
              describe(
                  "LIVE_FILES", region, "names logId=" + redo.getLogId() + ", which is garbage"));
        }
        if (redo.getLogId() != region.getOwnerId() && !state.isRevoked(redo.getLogId())) {
          violations.add(
              describe(
                  "SINGLE_OWNER",
                  region,
                  "names logId=" + redo.getLogId() + " of another live server"));
        }
      }
    }
    for (TableSchema schema : schemas) {
      List<RegionRecord> regions =
          Objects.requireNonNullElse(
              regionsByTableId.remove(schema.getTableId()), new ArrayList<>());
      regions.sort(Comparator.comparing(RegionRecord::getStartKey, KeyRange.KEY_ORDER));
      if (!CommitRules.isTiling(KeyRange.ALL, regions)) {
        violations.add(
            "TILING: the regions of table '" + schema.getName() + "' have a gap or an overlap");
      }
    }
    // The regions of a large dropped table are removed in several commits.
    regionsByTableId.keySet().stream()
        .filter(id -> id > state.getCounters().getLastTableId())
        .forEach(id -> violations.add("TILING: regions belong to the absent tableId=" + id));
    return violations;
  }

  private Snapshot takeSnapshot() {
    var outagesByRegion = new LinkedHashMap<RegionRecord, String>();
    String inheritedOutage =
        "since this master became active, over %d s ago"
            .formatted(InheritedOutages.GRACE_PERIOD.toSeconds());
    String longOutage = "for over %d s".formatted(MAX_SETTLING_TIME.toSeconds());
    inheritedOutages.listRegions().forEach(region -> outagesByRegion.put(region, inheritedOutage));
    recovery
        .listUnservedRegions(MAX_SETTLING_TIME)
        .forEach(region -> outagesByRegion.put(region, longOutage));
    return new Snapshot(
        states.stream().map(MetadataState::prepareCopy).toList(),
        outagesByRegion,
        recovery.describeLastFailures());
  }

  /** The work that is linear in regions and files runs in the background. */
  private CompletableFuture<CheckReport> checkSnapshot(Snapshot snapshot, Inventory inventory) {
    return term.computeInBackground(() -> listFindings(snapshot, inventory))
        .thenCompose(findings -> store.read(() -> createReport(findings, inventory)));
  }

  private static List<Finding> listFindings(Snapshot snapshot, Inventory inventory) {
    List<MetadataState> copies = snapshot.states().stream().map(Supplier::get).toList();
    MetadataState state = copies.getFirst();
    var violations =
        new ArrayList<>(
            findViolations(state, state.getTables().stream().map(TableRecord::getSchema).toList()));
    violations.addAll(findViolations(copies.getLast(), List.of(MetadataRegion.SCHEMA)));
    for (RegionRecord region : snapshot.outagesByRegion().keySet()) {
      String cause = snapshot.failuresByOwnerId().get(region.getOwnerId());
      violations.add(
          describe(
              "SINGLE_OWNER",
              region,
              "has had no serving owner "
                  + snapshot.outagesByRegion().get(region)
                  + (cause == null ? "" : "; " + cause)));
    }
    var findings = new ArrayList<Finding>();
    violations.forEach(violation -> findings.add(new Finding(() -> violation, _ -> true)));
    addStorageFindings(copies, inventory, findings);
    return findings;
  }

  private CompletableFuture<Inventory> collectStorageInventory() {
    // Before the inventory, which must then show the entries of these segments.
    CompletableFuture<Set<Long>> unsealedSegmentIds = unsealedSegmentIdSupplier.get();
    CompletableFuture<Map<Long, List<Long>>> earlierSegmentIds =
        unsealedSegmentIds.thenCompose(_ -> logService.listSegmentIds());
    CompletableFuture<List<FileSummary>> files =
        earlierSegmentIds.thenCompose(_ -> fileService.listFiles());
    // After the listing, so that the health report covers every file that was sealed in it.
    CompletableFuture<FileHealthReport> health = files.thenCompose(_ -> repairer.checkHealth());
    CompletableFuture<Map<Long, List<Long>>> laterSegmentIds =
        health.thenCompose(_ -> logService.listSegmentIds());
    CompletableFuture<List<SplitInTransition>> splits = splitResolver.listSplits();
    return CompletableFuture.allOf(laterSegmentIds, splits)
        .thenApply(
            _ ->
                new Inventory(
                    files.join(),
                    health.join(),
                    unsealedSegmentIds.join(),
                    earlierSegmentIds.join(),
                    laterSegmentIds.join(),
                    splits.join()));
  }

  private CheckReport createReport(List<Finding> findings, Inventory inventory) {
    List<String> violations =
        findings.stream()
            .filter(finding -> states.stream().anyMatch(finding.isViolatedIn()))
            .limit(MAX_REPORTED_VIOLATIONS)
            .map(finding -> finding.message().get())
            .collect(Collectors.toCollection(ArrayList::new));
    violations.addAll(merges.findViolations(MAX_SETTLING_TIME));
    for (SplitInTransition split : inventory.splits()) {
      Duration age = splitResolver.getAge(split);
      if (age.compareTo(MAX_SETTLING_TIME) > 0) {
        violations.add(
            "ATOMIC_SPLIT: the split of regionId=%d has been in transition for %d s"
                .formatted(split.getParentId(), age.toSeconds()));
      }
    }
    return CheckReport.newBuilder()
        .addAllViolations(violations.stream().limit(MAX_REPORTED_VIOLATIONS).toList())
        .setSplitsInTransition(inventory.splits().size())
        .setUnderReplicatedFiles(inventory.health().underReplicatedFileCount())
        .setGarbageFiles(countGarbage())
        .setErasureCodedFiles(inventory.health().usage().erasureCodedFileCount())
        .setLogicalBytes(inventory.health().usage().logicalBytes())
        .setDiskBytes(inventory.health().usage().diskBytes())
        .addAllPendingFiles(inventory.health().underReplicatedSamples())
        .addAllPendingFiles(
            states.stream()
                .flatMap(MetadataState::describeGarbage)
                .limit(MAX_GARBAGE_SAMPLE_COUNT)
                .toList())
        .build();
  }

  private static void addStorageFindings(
      List<MetadataState> copies, Inventory inventory, List<Finding> findings) {
    Set<Long> existingFileIds =
        inventory.files().stream().map(FileSummary::fileId).collect(Collectors.toSet());
    var defectsByFileId = new HashMap<Long, String>();
    for (FileHealthReport.UnavailableFile file : inventory.listUnavailableFiles()) {
      defectsByFileId.put(
          file.fileId(), "has no intact replica; it needs one of " + file.neededServerNames());
    }
    for (FileSummary file : inventory.files()) {
      if (file.kind() == FileKind.STORE_FILE && !file.isSealed()) {
        defectsByFileId.put(file.fileId(), "is not sealed");
      }
    }
    var defectsByLogId = new HashMap<Long, String>();
    for (long logId : inventory.earlierSegmentIds().keySet()) {
      for (long fileId : inventory.listRetainedSegmentIds(logId)) {
        String defect =
            existingFileIds.contains(fileId) ? defectsByFileId.get(fileId) : "does not exist";
        if (defect != null) {
          defectsByLogId.put(logId, "has the segment fileId=" + fileId + ", which " + defect);
        }
      }
    }
    for (MetadataRow row : copies.stream().flatMap(copy -> copy.getRows().stream()).toList()) {
      RegionRecord region = MetadataRows.getRegionRecord(row);
      for (FileReference file : FileReferences.listAllFiles(region)) {
        long fileId = file.getFileId();
        String defect =
            existingFileIds.contains(fileId) ? defectsByFileId.get(fileId) : "does not exist";
        if (defect != null) {
          findings.add(
              new Finding(
                  () -> describeFile(copies.getFirst(), row, fileId, defect),
                  state -> state.getReferenceCounts().isFileReferenced(fileId)));
        }
      }
      for (RedoPoint redo : region.getRedoPointsList()) {
        long logId = redo.getLogId();
        String defect =
            inventory.earlierSegmentIds().containsKey(logId)
                ? defectsByLogId.get(logId)
                : "does not exist";
        if (defect != null) {
          findings.add(
              new Finding(
                  () ->
                      describe("LIVE_FILES", region, "names logId=" + logId + ", which " + defect),
                  state -> state.getReferenceCounts().isLogReferenced(logId)));
        }
      }
    }
  }

  private static List<RegionRecord> listRegions(MetadataState state) {
    return state.getRows().stream()
        .filter(MetadataRow::hasRegion)
        .map(MetadataRow::getRegion)
        .toList();
  }

  private static String describeFile(
      MetadataState state, MetadataRow row, long fileId, String defect) {
    String location =
        state
            .getSnapshots()
            .findById(row.getSnapshotRegion().getSnapshotId())
            .map(snapshot -> "in snapshot '" + snapshot.getSummary().getName() + "' ")
            .orElse("");
    return describe(
        "LIVE_FILES",
        MetadataRows.getRegionRecord(row),
        location + "names fileId=" + fileId + ", which " + defect);
  }

  private static String describe(String invariant, RegionRecord region, String finding) {
    return "%s: regionId=%d of tableId=%d with range %s %s"
        .formatted(
            invariant, region.getRegionId(), region.getTableId(), KeyRange.of(region), finding);
  }

  private record Snapshot(
      List<Supplier<MetadataState>> states,
      Map<RegionRecord, String> outagesByRegion,
      Map<Long, String> failuresByOwnerId) {}

  /** A violation, if {@code isViolatedIn} holds for one of the current states. */
  private record Finding(Supplier<String> message, Predicate<MetadataState> isViolatedIn) {}

  private record Inventory(
      List<FileSummary> files,
      FileHealthReport health,
      Set<Long> unsealedSegmentIds,
      Map<Long, List<Long>> earlierSegmentIds,
      Map<Long, List<Long>> laterSegmentIds,
      List<SplitInTransition> splits) {
    List<FileHealthReport.UnavailableFile> listUnavailableFiles() {
      return Stream.concat(
              health.unavailableFiles().stream(),
              health.emptyOpenFiles().stream()
                  .filter(file -> unsealedSegmentIds.contains(file.fileId())))
          .toList();
    }

    /** Returns the segments that a log listed both before and after the files were examined. */
    List<Long> listRetainedSegmentIds(long logId) {
      return earlierSegmentIds.getOrDefault(logId, List.of()).stream()
          .filter(Set.copyOf(laterSegmentIds.getOrDefault(logId, List.of()))::contains)
          .toList();
    }
  }
}
