package io.regionstore.region.recovery;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.log.LogPosition;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.FollowedRanges;
import io.regionstore.protocol.FollowerAddress;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ShipRowsRequest;
import io.regionstore.protocol.ShippedSection;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends rows to one follower: in log order, once they are durable, and one request at a time. No
 * write waits for it. It closes at its first failure, or when the follower falls behind, so a copy
 * never has a gap. Owned by the event loop.
 */
final class FollowerStream {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerStream.class);

  /** The longest time between two requests. It keeps the follower's copy from expiring. */
  static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(5);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** The log's growth between two requests, and so the tail that a takeover reads from the log. */
  private static final long MAX_LOG_BYTES_PER_REQUEST = 1 << 20;

  private static final int MIN_REQUESTS_PER_FLUSH = 32;
  private static final long MAX_UNSENT_BYTES_PER_PROCESS = 16 << 20;

  private final HostContext host;
  private final Transport transport;
  private final FollowerAddress follower;
  private final Address address;
  private final long streamId;
  private final long logBytesPerRequest;
  private final long maxUnsentBytes;
  private final List<ShippedSection.Builder> unsentSections = new ArrayList<>();
  private ByteWriter unsentRows = new ByteWriter(0);
  private ByteWriter spareBuffer = new ByteWriter(0);
  private SectionCompressor compressor = new SectionCompressor();
  private FollowedRanges ranges = FollowedRanges.getDefaultInstance();
  private boolean hasUnsentRanges;
  private long unsentLogBytes;
  private long nextSequence;
  private long lastActivityNanos;
  private boolean isSending;
  private boolean isClosed;

  FollowerStream(HostContext host, Transport transport, FollowerAddress follower, long streamId) {
    this.host = host;
    this.transport = transport;
    this.follower = follower;
    this.streamId = streamId;
    address = Address.parse(follower.getAddress()).withShardIndex(follower.getShardIndex());
    logBytesPerRequest =
        Math.clamp(
            host.settings().get(RegionSettings.FLUSH_SIZE) / MIN_REQUESTS_PER_FLUSH,
            1,
            MAX_LOG_BYTES_PER_REQUEST);
    maxUnsentBytes =
        Math.max(
            2 * MAX_LOG_BYTES_PER_REQUEST, host.getShardLimitBytes(MAX_UNSENT_BYTES_PER_PROCESS));
    lastActivityNanos = getNowNanos();
  }

  FollowerAddress getFollower() {
    return follower;
  }

  boolean hasRanges() {
    return ranges.getTablesCount() > 0;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether {@link #KEEPALIVE_INTERVAL} has passed since the last request or the close. */
  boolean isIdle() {
    return getNowNanos() - lastActivityNanos >= KEEPALIVE_INTERVAL.toNanos();
  }

  /** Copies the current row of {@code row}. {@code entry} describes its log entry. */
  void addRow(ShippedSection entry, RowEntryCursor row) {
    if (unsentRows.getLength() + row.getLength() > maxUnsentBytes) {
      close("the unsent rows exceed maxUnsentBytes=" + maxUnsentBytes);
    }
    if (isClosed) {
      return;
    }
    if (unsentSections.isEmpty()
        || unsentSections.getLast().getMemtableId() != entry.getMemtableId()) {
      unsentSections.add(entry.toBuilder());
    }
    ShippedSection.Builder section = unsentSections.getLast();
    section
        .setLength(section.getLength() + row.getLength())
        .setLastLsn(entry.getLastLsn())
        .setMaxTimestampMicros(
            Math.max(section.getMaxTimestampMicros(), entry.getMaxTimestampMicros()))
        .setSchemaVersion(entry.getSchemaVersion());
    unsentRows.writeBytes(row.getArray(), row.getOffset(), row.getLength());
  }

  /** Counts a log entry of {@code length} bytes, whether or not it had a row for this stream. */
  void recordEntry(int length) {
    unsentLogBytes += length;
  }

  void setRanges(FollowedRanges newRanges) {
    hasUnsentRanges |= !newRanges.equals(ranges);
    ranges = newRanges;
  }

  /** The caller has added this stream's rows of every entry in the log. */
  void sendIfDue() {
    boolean isDue = hasUnsentRanges || (hasRanges() && unsentLogBytes >= logBytesPerRequest);
    if (isDue) {
      sendRequest();
    }
  }

  void sendKeepaliveIfDue() {
    if (hasRanges() && isIdle()) {
      sendRequest();
    }
  }

  private void sendRequest() {
    if (isSending || isClosed) {
      return;
    }
    ShipRowsRequest request = createRequest();
    CompletableFuture<ShipRowsRequest> compression = startCompression(request);
    // A server with few writes keeps no buffer.
    ByteWriter nextSpareBuffer = isIdle() ? new ByteWriter(0) : unsentRows;
    unsentRows = spareBuffer;
    unsentSections.clear();
    unsentLogBytes = 0;
    hasUnsentRanges = false;
    lastActivityNanos = getNowNanos();
    isSending = true;
    Futures.handleOutcome(
        host.log()
            .awaitDurable(request.getThroughLsn())
            .thenCompose(_ -> compression)
            .thenCompose(
                compressed ->
                    transport.call(address, ClusterMethods.SHIP_ROWS, compressed, CALL_TIMEOUT)),
        _ -> {
          nextSpareBuffer.truncate(0);
          spareBuffer = nextSpareBuffer;
          isSending = false;
          sendIfDue();
        },
        failure -> close(String.valueOf(failure.getMessage())));
  }

  /** The compression runs while the rows become durable. */
  private CompletableFuture<ShipRowsRequest> startCompression(ShipRowsRequest request) {
    if (isIdle()) {
      compressor = new SectionCompressor();
    }
    if (request.getSectionsList().stream()
        .allMatch(section -> section.getLength() < SectionCompressor.MIN_SECTION_BYTES)) {
      return CompletableFuture.completedFuture(request);
    }
    SectionCompressor currentCompressor = compressor;
    byte[] rowEntries = unsentRows.getArray();
    return Futures.computeOn(
        host.environment().getRecoveryExecutor(),
        host.environment().getEventLoop(),
        () -> currentCompressor.compressRequest(request, rowEntries));
  }

  private ShipRowsRequest createRequest() {
    LogPosition position = host.log().getEndPosition();
    ShipRowsRequest.Builder request =
        ShipRowsRequest.newBuilder()
            .setServerId(follower.getServerId())
            .setLogId(host.getServerId())
            .setStreamId(streamId)
            .setSequence(nextSequence++)
            .setThroughLsn(position.lsn())
            .setSegmentId(position.segmentId())
            .setBatchOffset(position.batchOffset())
            .setBatchLsn(position.batchLsn())
            .setRowEntries(
                UnsafeByteOperations.unsafeWrap(unsentRows.getArray(), 0, unsentRows.getLength()));
    unsentSections.forEach(request::addSections);
    for (FollowedRanges.Table table : ranges.getTablesList()) {
      TableSchema schema = host.cluster().findSchema(table.getTableId());
      if (schema != null && schema.getChangeStreamId() != 0) {
        request.putMaxPositions(
            table.getTableId(), host.timestamps().getLastTimestampMicros(table.getTableId()));
      }
    }
    if (hasUnsentRanges) {
      request.setFollowedRanges(ranges);
    }
    return request.build();
  }

  void close(String reason) {
    if (!isClosed) {
      LOGGER.info("Stopped shipping rows to serverId={}: {}", follower.getServerId(), reason);
      isClosed = true;
      lastActivityNanos = getNowNanos();
      unsentRows = new ByteWriter(0);
      unsentSections.clear();
    }
  }

  private long getNowNanos() {
    return host.environment().getEventLoop().getMonotonicNanos();
  }
}
