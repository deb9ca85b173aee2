package io.regionstore.protocol;

import java.util.List;

/**
 * Tells a stream from the one that a cluster has discarded by returning to a copy of its
 * directories. Table ids, stream ids and positions all continue there. A copy is taken while every
 * process is stopped, so each restart adds a random id to the schema, and the two histories differ
 * in the first id after the copy.
 */
public final class StreamHistories {
  /** The start of a stream that some server may not know of yet. */
  public static final long PENDING_START_MICROS = Long.MAX_VALUE;

  private static final int MAX_RESTART_ID_COUNT = 256;

  private StreamHistories() {}

  public static StreamHistory getCurrentHistory(TableSchema schema) {
    int idCount = schema.getRestartIdsCount();
    return StreamHistory.newBuilder()
        .setRestartCount(schema.getRestartCount())
        .setRestartId(idCount == 0 ? 0 : schema.getRestartIds(idCount - 1))
        .build();
  }

  /** Returns whether the stream continues {@code history}, or no longer has its id to compare. */
  public static boolean continuesHistory(TableSchema schema, StreamHistory history) {
    long laterCount = (long) schema.getRestartCount() - history.getRestartCount();
    return laterCount >= schema.getRestartIdsCount()
        || (laterCount >= 0
            && schema.getRestartIds((int) (schema.getRestartIdsCount() - 1 - laterCount))
                == history.getRestartId());
  }

  /** Returns whether the table has a stream whose tokens would have no id to compare. */
  public static boolean lacksRestartId(TableSchemaOrBuilder schema) {
    return schema.getChangeStreamId() != 0 && schema.getRestartCount() == 0;
  }

  public static void addRestart(TableSchema.Builder schema, int restartId) {
    List<Integer> ids = List.copyOf(schema.getRestartIdsList());
    schema
        .setRestartCount(schema.getRestartCount() + 1)
        .clearRestartIds()
        .addAllRestartIds(ids.subList(ids.size() < MAX_RESTART_ID_COUNT ? 0 : 1, ids.size()))
        .addRestartIds(restartId);
  }

  /** Returns {@code token} after a page that was read under {@code schema}, which continues it. */
  public static ChangeTokenContent advanceHistory(ChangeTokenContent token, TableSchema schema) {
    boolean isNewest =
        token.getHistoriesList().stream()
            .allMatch(history -> history.getRestartCount() <= schema.getRestartCount());
    return isNewest && schema.getRestartCount() > 0
        ? token.toBuilder().clearHistories().addHistories(getCurrentHistory(schema)).build()
        : token;
  }
}
