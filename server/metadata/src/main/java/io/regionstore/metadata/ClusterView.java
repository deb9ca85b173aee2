package io.regionstore.metadata;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.MemtableUsage;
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

  /** Takes the new location of a region that this host has just handed over. */
  default void recordMove(RegionLocation location) {}

  long getClusterTimeMicros();

  ClusterTimes getClusterTimes();

  /**
   * Returns whether the clock of a log replica has just jumped ahead of cluster time, so that a
   * write should wait for the master's next vote.
   */
  default boolean isAwaitingClockVote() {
    return false;
  }

  /** Returns the clock of operation ids, or 0 while it is unknown. */
  default long getUptimeMicros() {
    return 0;
  }

  /** Returns the restriction in the master's last heartbeat. */
  default GrowthRestriction getGrowthRestriction() {
    return GrowthRestriction.NO_RESTRICTION;
  }

  default MemtableUsage getMemtableUsage() {
    return MemtableUsage.getDefaultInstance();
  }
}
