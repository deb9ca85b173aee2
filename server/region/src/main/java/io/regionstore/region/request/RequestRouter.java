package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HeldRequests;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.RequestTrace;
import io.regionstore.rpc.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the region that serves a key now, or the reason why there is none. */
public final class RequestRouter {

  private final HostContext host;
  private final String ownAddress;
  private final int ownShardIndex;
  private final HeldRequests heldRequests;

  public RequestRouter(HostContext host, Address ownAddress, HeldRequests heldRequests) {
    this.host = host;
    this.ownAddress = ownAddress.toString();
    this.ownShardIndex = ownAddress.shardIndex();
    this.heldRequests = heldRequests;
  }

  HeldRequests getHeldRequests() {
    return heldRequests;
  }

  /**
   * Returns {@code response}, whose {@code rejections} cover the whole request, or throws {@code
   * WouldBlockException} to repeat the request when its region has opened.
   */
  <T> CompletableFuture<T> rejectOrHoldRequest(
      RequestTrace trace, T response, List<Rejection> rejections) {
    if (heldRequests.shouldHold(trace, rejections)) {
      throw heldRequests.holdRequest();
    }
    return CompletableFuture.completedFuture(response);
  }

  /** Returns the routes of a request. They are valid until the event loop runs another task. */
  Routes getRoutes(long tableId, int schemaVersion) {
    TableSchema schema = host.cluster().findSchema(tableId);
    if (schema == null || schema.getVersion() > schemaVersion) {
      return new Routes(
          tableId,
          Rejections.create(Rejection.Reason.STALE_SCHEMA, "the table was altered or dropped"));
    }
    return schema.getVersion() < schemaVersion || !host.isRunning()
        ? new Routes(tableId, Rejections.OFFLINE)
        : new Routes(schema);
  }

  /** As {@link #getRoutes}, for a request whose result depends on which cells have expired. */
  Routes getReadRoutes(long tableId, int schemaVersion) {
    Routes routes = getRoutes(tableId, schemaVersion);
    return routes.schema.getPendingSchemaChange().getSuspendsReads()
        ? new Routes(tableId, Rejections.OFFLINE)
        : routes;
  }

  /** The serving regions of one table. */
  final class Routes {
    private final long tableId;
    private final TableSchema schema;
    private final @Nullable Rejection tableRejection;
    private final RangeIndex<Region> ranges;

    private Routes(TableSchema schema) {
      this.tableId = schema.getTableId();
      this.schema = schema;
      this.tableRejection = null;
      this.ranges = host.regions().getRanges(tableId);
    }

    private Routes(long tableId, Rejection tableRejection) {
      this.tableId = tableId;
      this.schema = TableSchema.getDefaultInstance();
      this.tableRejection = tableRejection;
      this.ranges = new RangeIndex<>(List.of(), Region::getRange);
    }

    /** Returns the table's schema. It is meaningful only once a region has been found. */
    TableSchema getSchema() {
      return schema;
    }

    @Nullable Region findServingRegion(byte[] array, int keyOffset, int keyLength) {
      return filterServing(ranges.find(array, keyOffset, keyLength));
    }

    /** With {@code isReverse}, finds the region of the keys just below {@code key}. */
    @Nullable Region findServingRegion(byte[] key, boolean isReverse) {
      return filterServing(findRegion(key, isReverse));
    }

    /** Explains why no region serves {@code key}. */
    Rejection createRejection(byte[] key, boolean isReverse) {
      if (tableRejection != null) {
        return tableRejection;
      }
      Region region = findRegion(key, isReverse);
      if (region != null && region.isOpening()) {
        return Rejections.OPENING;
      }
      if (region != null && region.isOwned()) {
        return Rejections.createOffline(
            region.recordRejection(host.environment().getEventLoop().getMonotonicNanos()));
      }
      RegionLocation location =
          host.cluster().findLocation(tableId, ByteString.copyFrom(key), isReverse);
      if (location != null
          && location.getAddress().equals(ownAddress)
          && location.getShardIndex() == ownShardIndex
          && region == null) {
        // The region is about to open here, or the map is about to show that it has left.
        return Rejections.OFFLINE;
      }
      Rejection.Builder rejection = Rejection.newBuilder().setReason(Rejection.Reason.NOT_SERVING);
      return location == null ? rejection.build() : rejection.setLocation(location).build();
    }

    private @Nullable Region findRegion(byte[] key, boolean isReverse) {
      return isReverse ? ranges.findBelow(key) : ranges.find(key, 0, key.length);
    }

    private static @Nullable Region filterServing(@Nullable Region region) {
      return region != null && region.isServing() ? region : null;
    }
  }
}
