package io.regionstore.metadata;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import org.jspecify.annotations.Nullable;

/** What a region host knows of the rest of the cluster. */
public interface ClusterView {
  @Nullable TableSchema findSchema(long tableId);

  /**
   * Returns the last known location of {@code key} or, if {@code isReverse}, of the keys just below
   * it. An empty key then represents the end of the table.
   */
  @Nullable RegionLocation findLocation(long tableId, ByteString key, boolean isReverse);

  long getClusterTimeMicros();

  /** Returns how far {@link #getClusterTimeMicros} can be behind, or 0 if it is confirmed. */
  default long getMaxTimeLagMicros() {
    return 0;
  }
}
