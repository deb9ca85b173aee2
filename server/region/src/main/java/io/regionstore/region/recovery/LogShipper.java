package io.regionstore.region.recovery;

import io.regionstore.protocol.FollowerAddress;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ShippedSection;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.LogEntry;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.recovery.ShippingRoutes.Route;
import io.regionstore.region.recovery.ShippingRoutes.Subscription;
import io.regionstore.rpc.Transport;
import io.regionstore.storage.Memtable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Ships each row of a host's log to the follower that would take its region over, which then
 * replays only the log's tail. See journal/decisions/log-followers.md. Owned by the event loop.
 */
public final class LogShipper {
  private static final Duration IDLE_UPDATE_INTERVAL = Duration.ofSeconds(1);

  /** Under heavy writes, followers learn of a flush before the log has grown by this much. */
  private static final long LOG_BYTES_PER_UPDATE = 4 << 20;

  /** An update visits every region, so a host with thousands of them updates less often. */
  private static final long LOG_BYTES_PER_UPDATED_REGION = 32 << 10;

  private static final int REGIONS_PER_IDLE_UPDATE = 1_000;

  private final HostContext host;
  private final Transport transport;
  private final ShippingRoutes routes = new ShippingRoutes();

  /** A closed stream stays until it is idle, which delays the next one to the same follower. */
  private final List<FollowerStream> streams = new ArrayList<>();

  private final Map<Memtable, Long> idsByMemtable = new WeakHashMap<>();

  /** The route of each row of the entry that is being shipped. */
  private final List<Route> rowRoutes = new ArrayList<>();

  private List<FollowerAddress> followers = List.of();
  private long lastStreamId;
  private long lastMemtableId;
  private long logBytesSinceUpdate;
  private int intervalCountSinceUpdate;

  public LogShipper(HostContext host, Transport transport) {
    this.host = host;
    this.transport = transport;
  }

  /** Replaces the followers. An earlier one keeps each range until it is complete at another. */
  public void setFollowers(List<FollowerAddress> newFollowers) {
    boolean hasStarted = lastStreamId > 0;
    if (!host.settings().get(RegionSettings.LOG_SHIPPING)
        || (!hasStarted && newFollowers.isEmpty())) {
      return;
    }
    if (!hasStarted) {
      host.entryListeners().add(this::shipEntry);
      host.repeatWhileRunning(IDLE_UPDATE_INTERVAL, this::runPeriodicUpdate);
    }
    followers = newFollowers;
    updateRoutes(host.log().getLastLsn());
    streams.forEach(FollowerStream::sendIfDue);
  }

  private void runPeriodicUpdate() {
    if (++intervalCountSinceUpdate * REGIONS_PER_IDLE_UPDATE >= host.regions().getRegionCount()) {
      updateRoutes(host.log().getLastLsn());
    }
    streams.forEach(FollowerStream::sendIfDue);
    streams.forEach(FollowerStream::sendKeepaliveIfDue);
  }

  private void shipEntry(long lsn, Memtable memtable, byte[] entry, int length) {
    var rows = new RowEntryCursor();
    LogEntry.Header header = LogEntry.read(entry, 0, length, rows);
    ShippedSection section =
        ShippedSection.newBuilder()
            .setTableId(header.tableId())
            .setMemtableId(idsByMemtable.computeIfAbsent(memtable, _ -> ++lastMemtableId))
            .setLastLsn(lsn)
            .setMaxTimestampMicros(header.maxTimestampMicros())
            .setSchemaVersion(host.getSchema(header.tableId()).getVersion())
            .build();
    if (!tryRouteRows(header.tableId(), entry, length)) {
      // A region has opened since the last update.
      updateRoutes(lsn - 1);
      if (!tryRouteRows(header.tableId(), entry, length)) {
        streams.forEach(stream -> stream.close("it would lack lsn=" + lsn));
        throw new IllegalStateException("lsn=%d has a row of no hosted region".formatted(lsn));
      }
    }
    for (int index = 0; rows.advance(); index++) {
      for (Subscription subscription : rowRoutes.get(index).subscriptions()) {
        subscription.stream().addRow(section, rows);
      }
    }
    logBytesSinceUpdate += length;
    if (logBytesSinceUpdate
        > LOG_BYTES_PER_UPDATE + LOG_BYTES_PER_UPDATED_REGION * host.regions().getRegionCount()) {
      updateRoutes(lsn);
    }
    for (FollowerStream stream : streams) {
      stream.recordEntry(length);
      stream.sendIfDue();
    }
  }

  /** Fills {@link #rowRoutes}, or returns false if a row of {@code entry} has no route. */
  private boolean tryRouteRows(long tableId, byte[] entry, int length) {
    RangeIndex<Route> tableRoutes = routes.findRoutes(tableId);
    if (tableRoutes == null) {
      return false;
    }
    var rows = new RowEntryCursor();
    var _ = LogEntry.read(entry, 0, length, rows);
    rowRoutes.clear();
    while (rows.advance()) {
      Route route = tableRoutes.find(entry, rows.getKeyOffset(), rows.getKeyLength());
      if (route == null) {
        return false;
      }
      rowRoutes.add(route);
    }
    return true;
  }

  /** The streams have all their rows through {@code routedLsn}, and no later one. */
  private void updateRoutes(long routedLsn) {
    logBytesSinceUpdate = 0;
    intervalCountSinceUpdate = 0;
    streams.removeIf(
        stream -> stream.isClosed() ? stream.isIdle() : !stream.hasRanges() && !isTarget(stream));
    for (FollowerAddress follower : followers) {
      if (streams.stream().noneMatch(stream -> stream.getFollower().equals(follower))) {
        streams.add(new FollowerStream(host, transport, follower, ++lastStreamId));
      }
    }
    routes.updateRoutes(
        host.regions().listTables(), streams.stream().filter(this::isTarget).toList(), routedLsn);
    streams.forEach(stream -> stream.setRanges(routes.describeRanges(stream, routedLsn)));
  }

  private boolean isTarget(FollowerStream stream) {
    return !stream.isClosed() && followers.contains(stream.getFollower());
  }
}
