package io.regionstore.region.replication;

import com.google.protobuf.ByteString;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.region.request.ReplicaAccess;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Applies one page of a source's stream to a replica's region: its changes, and then its copied
 * rows.
 */
final class PageApplier {
  private static final byte[] NO_RESULT = new byte[0];
  private static final byte[] DELETE_ROW = {PackedMutations.DELETE_ROW_TAG};

  private final ReplicaAccess replica;
  private final ChangeStreamPage page;

  /** The copied rows' cells, by key. */
  private final Map<ByteString, ByteBuffer> copiedRows = new LinkedHashMap<>();

  /** The copied rows of which the replica has an earlier state. */
  private final Set<ByteString> replacedKeys = new HashSet<>();

  private PageApplier(ReplicaAccess replica, ChangeStreamPage page) {
    this.replica = replica;
    this.page = page;
  }

  static CompletableFuture<Void> applyPage(ReplicaAccess replica, ChangeStreamPage page) {
    var applier = new PageApplier(replica, page);
    return applier
        .applyChanges(new PackedChanges(page.result().getChanges()))
        .thenCompose(_ -> applier.applyCopiedRows());
  }

  /** An entry's source position lets a later owner find out which changes were applied. */
  private CompletableFuture<Void> applyChanges(PackedChanges changes) {
    var entries = new ByteWriter(0);
    while (changes.advance()) {
      if (changes.isRangeDelete()) {
        KeyRange range = KeyRange.copyOf(changes.copyKey(), changes.copyEndKey());
        return replica
            .applyEntries(entries)
            .thenCompose(_ -> applyRangeDelete(range))
            .thenCompose(_ -> applyChanges(changes));
      }
      writeEntry(entries, changes.copyKey(), changes.getPosition(), changes.wrapMutations());
    }
    return replica.applyEntries(entries);
  }

  /** One region here can receive the range deletes of many, and so exceed a region's limit. */
  private CompletableFuture<Void> applyRangeDelete(KeyRange range) {
    return replica
        .tryDeleteRange(range)
        .thenCompose(isDeleted -> isDeleted ? Futures.completedVoid() : deleteAbsentRows(range));
  }

  private CompletableFuture<Void> applyCopiedRows() {
    ChangeCursor before = page.queryCursor();
    ChangeCursor after = page.result().getCursor();
    var copiedRange =
        new KeyRange(
            before.getCopyKey(), after.hasCopyKey() ? after.getCopyKey() : after.getEndKey());
    if (!before.hasCopyKey()
        || copiedRange.isEmpty()
        || (after.hasCopyKey() && after.getCopyKey().equals(before.getCopyKey()))) {
      return Futures.completedVoid();
    }
    forEachRow(page.result().getCopiedRows(), copiedRows::put);
    return deleteAbsentRows(copiedRange).thenCompose(_ -> replica.applyEntries(encodeCopiedRows()));
  }

  /**
   * Deletes the rows of {@code range} that are not in {@link #copiedRows}. A repeated copy replaces
   * rows one by one, so the replica stays usable throughout. The deletes have retention version 0,
   * because later changes may have an earlier one than the page's schema.
   */
  private CompletableFuture<Void> deleteAbsentRows(KeyRange range) {
    return replica
        .scanKeys(range)
        .thenCompose(
            stored -> {
              var entries = new ByteWriter(0);
              forEachRow(
                  stored.getRows(),
                  (key, _) -> {
                    if (copiedRows.containsKey(key)) {
                      replacedKeys.add(key);
                    } else {
                      writeEntry(
                          entries,
                          key.toByteArray(),
                          PackedChanges.NO_SOURCE_POSITION,
                          ByteBuffer.wrap(DELETE_ROW));
                    }
                  });
              return replica
                  .applyEntries(entries)
                  .thenCompose(
                      _ ->
                          stored.getResumeKey().isEmpty()
                              ? Futures.completedVoid()
                              : deleteAbsentRows(new KeyRange(stored.getResumeKey(), range.end())));
            });
  }

  private ByteWriter encodeCopiedRows() {
    var entries = new ByteWriter(page.result().getCopiedRows().size());
    copiedRows.forEach((key, cells) -> writeCopy(entries, key, replacedKeys.contains(key), cells));
    return entries;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Its array offset is 0.
  private void writeCopy(ByteWriter entries, ByteString key, boolean isReplaced, ByteBuffer cells) {
    int length = cells.remaining() + (isReplaced ? DELETE_ROW.length : 0);
    var mutations = new ByteWriter(PackedMutations.RETENTION_VERSION_BYTES + length);
    int retentionVersion = page.schema().getMessage().getRetiredRulesCount();
    if (retentionVersion > 0) {
      PackedMutations.writeRetentionVersion(mutations, retentionVersion, length);
    }
    mutations.writeBytes(DELETE_ROW, 0, length - cells.remaining());
    mutations.writeBytes(cells.array(), cells.position(), cells.remaining());
    writeEntry(
        entries,
        key.toByteArray(),
        PackedChanges.NO_SOURCE_POSITION,
        ByteBuffer.wrap(mutations.getArray(), 0, mutations.getLength()));
  }

  private static void writeEntry(
      ByteWriter entries, byte[] key, long sourcePosition, ByteBuffer mutations) {
    RowEntryCursor.writeEntry(
        entries, key, RowEntryCursor.NO_CLIENT_ID, sourcePosition, NO_RESULT, mutations);
  }

  private static void forEachRow(ByteString packedRows, BiConsumer<ByteString, ByteBuffer> action) {
    var rows = new ByteReader();
    rows.reset(packedRows.toByteArray(), 0, packedRows.size());
    while (rows.hasRemaining()) {
      int keyLength = rows.readVarint();
      ByteString key = ByteString.copyFrom(rows.getArray(), rows.skipBytes(keyLength), keyLength);
      int cellsLength = rows.readVarint();
      action.accept(
          key, ByteBuffer.wrap(rows.getArray(), rows.skipBytes(cellsLength), cellsLength));
    }
  }
}
