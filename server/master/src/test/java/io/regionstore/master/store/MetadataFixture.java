package io.regionstore.master.store;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitInTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A metadata state with live servers 1 to 3 and one table, whose one region server 1 has opened.
 */
public final class MetadataFixture {
  public static final long TABLE_ID = 1;
  static final long FIRST_REGION_ID = 100;

  public final MetadataState state = new MetadataState(1);
  public final List<RowChange> changeLog = new ArrayList<>();
  private long lastCommitId;
  private long lastRegionId = FIRST_REGION_ID;

  public MetadataFixture() {
    IntStream.range(0, 3).forEach(index -> registerServer());
    putRegion(RecordTransitions.createRegion(TABLE_ID, FIRST_REGION_ID, KeyRange.ALL, 1));
    replace(getFirstRegion(), RecordTransitions.open(getFirstRegion(), 0));
  }

  public static ByteString createKey(int number) {
    return ByteString.copyFromUtf8("%06d".formatted(number));
  }

  public static RegionRecord flush(RegionRecord record, long fileId) {
    return RecordTransitions.flush(
        record,
        createOutput(fileId, false),
        record.getRedoPointsList().getLast().getFromLsn() + 1,
        0);
  }

  static RegionRecord compact(RegionRecord record, long fileId) {
    return RecordTransitions.compact(record, record.getFilesList(), createOutput(fileId, false));
  }

  static JobOutput createOutput(long fileId, boolean isPartial) {
    return new JobOutput(
        List.of(FileReference.newBuilder().setFileId(fileId).setIsPartial(isPartial).build()), 0);
  }

  static Set<Long> listFileIds(RegionRecord record) {
    return record.getFilesList().stream().map(FileReference::getFileId).collect(Collectors.toSet());
  }

  /** Returns daughters that both hold a partial reference to every file. */
  public List<RegionRecord> split(RegionRecord parent, int splitKey) {
    List<FileReference> files =
        parent.getFilesList().stream()
            .map(file -> file.toBuilder().setIsPartial(true).build())
            .toList();
    SplitInTransition split =
        SplitInTransition.newBuilder()
            .setSplitKey(createKey(splitKey))
            .setLowerDaughterId(++lastRegionId)
            .setUpperDaughterId(++lastRegionId)
            .build();
    return RecordTransitions.split(parent, split, files, files);
  }

  public RegionRecord getFirstRegion() {
    return listRegions().getFirst();
  }

  List<RegionRecord> listRegions() {
    return List.copyOf(state.getTableRegions(TABLE_ID));
  }

  void registerServer() {
    update(edit -> edit.putRow(createServerRow(state.allocateServerId(edit))));
  }

  void barServer(long serverId) {
    update(edit -> edit.removeRow(createServerRow(serverId)));
  }

  public void putRegion(RegionRecord record) {
    update(edit -> edit.putRow(MetadataRows.of(record)));
  }

  public void update(Consumer<MetadataEdit> transaction) {
    var edit = new MetadataEdit();
    transaction.accept(edit);
    changeLog.addAll(state.applyEdit(edit));
  }

  CommitRequest createRequest(RegionRecord expected, List<RegionRecord> replacements) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setCommitId(++lastCommitId)
            .setCommitterId(expected.getOwnerId());
    request
        .addExpectedBuilder()
        .setRegionId(expected.getRegionId())
        .setVersion(expected.getVersion());
    replacements.forEach(
        record -> request.addReplacements(record.toBuilder().setCommitId(lastCommitId)));
    return request.build();
  }

  /** Returns the commit with which {@code targetId} takes over a region that is handed to it. */
  CommitRequest createMoveRequest(RegionRecord record, long targetId) {
    return createMoveRequest(record, RecordTransitions.move(record, targetId, 0));
  }

  /** Returns the commit of {@code moved} by its owner. */
  CommitRequest createMoveRequest(RegionRecord record, RegionRecord moved) {
    return createRequest(record, List.of(moved)).toBuilder()
        .setCommitterId(moved.getOwnerId())
        .build();
  }

  CommitResponse replace(RegionRecord expected, RegionRecord replacement) {
    return replace(expected, List.of(replacement));
  }

  public CommitResponse replace(RegionRecord expected, List<RegionRecord> replacements) {
    return commit(createRequest(expected, replacements));
  }

  CommitResponse commit(CommitRequest request) {
    return commit(request, Optional.empty());
  }

  CommitResponse commit(CommitRequest request, Optional<GrowthRestriction> restriction) {
    var edit = new MetadataEdit();
    CommitResponse response = CommitRules.decideCommit(state, request, restriction, edit);
    changeLog.addAll(state.applyEdit(edit));
    return response;
  }

  Set<Long> listGarbageFileIds() {
    return collectIds(MetadataRow::hasGarbageFileId, MetadataRow::getGarbageFileId);
  }

  Set<Long> listGarbageLogIds() {
    return collectIds(MetadataRow::hasGarbageLogId, MetadataRow::getGarbageLogId);
  }

  Set<Long> listSplitParentIds() {
    return collectIds(
        MetadataRow::hasSplitParent, row -> row.getSplitParent().getParent().getRegionId());
  }

  private Set<Long> collectIds(Predicate<MetadataRow> filter, Function<MetadataRow, Long> getId) {
    return state.getRows().stream().filter(filter).map(getId).collect(Collectors.toSet());
  }

  private static MetadataRow createServerRow(long serverId) {
    return MetadataRows.of(ServerRecord.newBuilder().setServerId(serverId).build());
  }
}
