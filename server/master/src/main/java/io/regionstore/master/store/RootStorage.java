package io.regionstore.master.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.log.LogService;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Persists the metadata region's own record and garbage as one {@link RootRecord}, by CAS. */
public final class RootStorage implements MetadataStorage {
  public static final String PATH = "/metadata-root";
  private static final int FORMAT_VERSION = 1;
  private static final int ABSENT_VERSION = -1;

  private final MasterTerm term;
  private final CoordinationStore coordinationStore;
  private final FileServiceClient fileService;
  private final MetadataState state = new MetadataState(MasterTerm.INCARNATION_ID_BASE);
  private int version = ABSENT_VERSION;

  private RootStorage(
      MasterTerm term, FileServiceClient fileService, Optional<VersionedRecord> stored) {
    this.fileService = fileService;
    this.term = term;
    this.coordinationStore = term.getContext().coordinationStore();
    if (stored.isPresent()) {
      RootRecord root =
          StoredMessages.parseVersioned(
              RootRecord.parser(),
              stored.get().value(),
              PATH,
              RootRecord::getFormatVersion,
              FORMAT_VERSION);
      root.getRowsList().forEach(state::loadRow);
      version = stored.get().version();
    }
  }

  /**
   * Fences the log of the metadata region's owner, and makes {@code term} the owner. Fails with
   * {@code FENCED} if a later term has done so.
   */
  public static CompletableFuture<MetadataStore> takeOver(
      MasterTerm term, LogService logService, FileServiceClient fileService) {
    var verifier = new RootVerifier(logService, fileService);
    return term.retry(
        () ->
            term.getContext()
                .coordinationStore()
                .read(PATH)
                .thenCompose(
                    stored ->
                        new RootStorage(term, fileService, stored)
                            .attemptTakeOver(logService, verifier)));
  }

  @Override
  public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
    // An older root may lack the redo point of this term's log, and so every commit in that log.
    return writeState(ErrorCode.FENCED)
        .thenCompose(_ -> term.retry(fileService::advanceCatalogVersions));
  }

  /**
   * Only this term's own region host and garbage collector read the root. The host serves no
   * request without a barrier on its log, and a garbage row stays valid under every later master.
   */
  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return Futures.completedVoid();
  }

  private CompletableFuture<MetadataStore> attemptTakeOver(
      LogService logService, RootVerifier verifier) {
    long ownId = term.getIncarnationId();
    if (state.getCounters().getLastServerId() >= ownId) {
      return Futures.fail(ErrorCode.FENCED, "a later term owns the metadata region");
    }
    RegionRecord record = state.findRegion(MetadataRegion.REGION_ID);
    var edit = new MetadataEdit();
    state.getServers().forEach(server -> edit.removeRow(MetadataRows.of(server)));
    edit.putRow(MetadataRows.of(IdCounters.newBuilder().setLastServerId(ownId).build()));
    edit.putRow(
        MetadataRows.of(
            ServerRecord.newBuilder()
                .setServerId(ownId)
                .setName(term.getContext().name())
                .setAddress(term.getContext().address().toString())
                .build()));
    edit.putRow(
        MetadataRows.of(
            record == null
                ? RecordTransitions.createRegion(
                    MetadataRegion.TABLE_ID, MetadataRegion.REGION_ID, KeyRange.ALL, ownId)
                : RecordTransitions.takeOver(record, ownId)));
    state.applyEdit(edit);
    return (record == null
            ? verifier.verifyClusterIsNew()
            : logService
                .fenceLog(record.getOwnerId())
                .thenCompose(_ -> verifier.verifyRecordIsCurrent(record)))
        .thenCompose(
            _ -> {
              term.reachFailpoint(Failpoint.MASTER_PREDECESSOR_FENCED);
              // A conflict is transient here: the predecessor may have committed a flush meanwhile.
              return writeState(ErrorCode.UNAVAILABLE);
            })
        .thenApply(_ -> new MetadataStore(term, state, this));
  }

  private CompletableFuture<Void> writeState(ErrorCode conflictCode) {
    byte[] value =
        RootRecord.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .addAllRows(state.getRows())
            .build()
            .toByteArray();
    return term.retry(() -> attemptWrite(value))
        .thenAccept(
            isWritten -> {
              if (!isWritten) {
                throw new StoreException(conflictCode, "another master has changed " + PATH);
              }
              version++;
            });
  }

  /** A CAS that fails may have lost to an earlier attempt of its own, which the content shows. */
  private CompletableFuture<Boolean> attemptWrite(byte[] value) {
    return (version == ABSENT_VERSION
            ? coordinationStore.create(PATH, value)
            : coordinationStore.compareAndSet(PATH, version, value))
        .thenCompose(
            isWritten ->
                isWritten
                    ? completedFuture(true)
                    : coordinationStore
                        .read(PATH)
                        .thenApply(
                            stored ->
                                stored.isPresent() && Arrays.equals(stored.get().value(), value)));
  }
}
