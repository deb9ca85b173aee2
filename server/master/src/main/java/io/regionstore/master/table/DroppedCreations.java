package io.regionstore.master.table;

import io.regionstore.master.store.IdCounters;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** Keeps a retried request from creating a table or snapshot again after its drop. */
public final class DroppedCreations {
  private static final int RETAINED_DROP_COUNT = Limits.RETAINED_DROP_COUNT;

  private DroppedCreations() {}

  /** Stores the id of the request that created what {@code edit} drops, unless that id is 0. */
  public static void recordDrop(MetadataState state, long createRequestId, MetadataEdit edit) {
    if (createRequestId == 0) {
      return;
    }
    IdCounters counters = state.getCounters();
    edit.putRow(
        MetadataRows.of(
            counters.toBuilder()
                .setDropCount(counters.getDropCount() + 1)
                .clearDroppedCreateRequestIds()
                .addDroppedCreateRequestIds(createRequestId)
                .addAllDroppedCreateRequestIds(
                    counters.getDroppedCreateRequestIdsList().stream()
                        .limit(RETAINED_DROP_COUNT - 1)
                        .toList())
                .build()));
  }

  /** Throws {@code NOT_FOUND} if the result of {@code requestId} has been dropped. */
  public static void checkNotDropped(
      MetadataState state, long requestId, String typeName, String name) {
    if (state.getCounters().getDroppedCreateRequestIdsList().contains(requestId)) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          "an earlier attempt created %s '%s', which was then dropped".formatted(typeName, name));
    }
  }

  /**
   * Throws {@code NOT_FOUND} unless the ids of all drops after the first {@code earlierDropCount}
   * are retained.
   */
  public static void checkDropsRetained(
      MetadataState state, long earlierDropCount, String typeName, String name) {
    if (state.getCounters().getDropCount() - earlierDropCount > RETAINED_DROP_COUNT) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          "over %d tables and snapshots were dropped during this call, so an earlier attempt may have created %s '%s'"
              .formatted(RETAINED_DROP_COUNT, typeName, name));
    }
  }
}
