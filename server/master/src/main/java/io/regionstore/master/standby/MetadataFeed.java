package io.regionstore.master.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.regionstore.master.store.FollowPage;
import io.regionstore.master.store.FollowPosition;
import io.regionstore.master.store.FollowRequest;
import io.regionstore.master.store.FollowResponse;
import io.regionstore.master.store.MetadataEntries;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends each standby the rows of the metadata, and then the entries of this term's log. It sends
 * only what is durable, so a standby's copy is a prefix of whatever a seal of that log keeps. No
 * commit waits for a standby: one that falls too far behind loses its session, and starts again.
 */
public final class MetadataFeed {
  /** Fails with {@code NOT_FOUND} if the session has ended. */
  public static final RpcMethod<FollowRequest, FollowResponse> FOLLOW_METADATA =
      RpcMethod.ofProtobuf(
          205,
          "FollowMetadata",
          TrafficClass.DATA,
          FollowRequest.parser(),
          FollowResponse.parser());

  /** A response takes no further row or entry above this size. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final int BACKLOG_HEAP_DIVISOR = 32;
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  private final MasterTerm term;
  private final MetadataStore store;
  private final long maxBacklogBytes;
  private final Map<String, Session> sessionsByName = new TreeMap<>();
  private long lastSessionNumber;
  private long durableLsn;

  public MetadataFeed(MetadataStore store) {
    this.store = store;
    term = store.getTerm();
    maxBacklogBytes = term.getHeapBytes() / BACKLOG_HEAP_DIVISOR;
  }

  /** Queues a durable entry for every standby. */
  public void addEntry(ByteWriter rowEntries, long lsn) {
    durableLsn = lsn;
    sessionsByName.values().removeIf(Session::hasExpired);
    if (!sessionsByName.isEmpty()) {
      FollowPage page = startPage(rowEntries).setLsn(lsn).build();
      sessionsByName.values().forEach(session -> session.enqueuePage(page));
    }
  }

  public CompletableFuture<FollowResponse> readPages(FollowRequest request) {
    if (!request.hasPosition()) {
      return store
          .captureRows()
          .thenCompose(
              rows -> {
                var session = new Session(rows);
                sessionsByName.put(request.getStandbyName(), session);
                return session.readAt(session.nextPosition);
              });
    }
    Session session = sessionsByName.get(request.getStandbyName());
    return session == null ? failSession() : session.readAt(request.getPosition());
  }

  private static CompletableFuture<FollowResponse> failSession() {
    return Futures.fail(ErrorCode.NOT_FOUND, "the standby's session has ended");
  }

  private static FollowPage.Builder startPage(ByteWriter rowEntries) {
    return FollowPage.newBuilder()
        .setRowEntries(ByteString.copyFrom(rowEntries.getArray(), 0, rowEntries.getLength()));
  }

  private static FollowPage encodeRows(List<MetadataRow> rows) {
    return startPage(
            MetadataEntries.encodeChanges(rows.stream().map(RowChange::ofAddition).toList()))
        .build();
  }

  private final class Session {
    /**
     * A background thread owns it until {@link #lastResponse} completes. Null once it is exhausted.
     */
    private @Nullable Iterator<MetadataRow> unsentRows;

    private final Deque<FollowPage> backlog = new ArrayDeque<>();
    private long backlogBytes;
    private long lastRequestNanos;
    private FollowPosition nextPosition =
        FollowPosition.newBuilder()
            .setLogId(term.getIncarnationId())
            .setSessionNumber(++lastSessionNumber)
            .build();
    private FollowPosition lastPosition = FollowPosition.getDefaultInstance();
    private CompletableFuture<FollowResponse> lastResponse = failSession();

    /** {@code rows} are the state at {@link #durableLsn}. */
    Session(Collection<MetadataRow> rows) {
      unsentRows = rows.iterator();
      enqueuePage(FollowPage.newBuilder().setLsn(durableLsn).build());
    }

    boolean hasExpired() {
      return backlogBytes > maxBacklogBytes
          || term.getNowNanos() - lastRequestNanos > SESSION_TIMEOUT.toNanos();
    }

    void enqueuePage(FollowPage page) {
      backlog.addLast(page);
      backlogBytes += page.getSerializedSize();
    }

    CompletableFuture<FollowResponse> readAt(FollowPosition position) {
      lastRequestNanos = term.getNowNanos();
      if (position.equals(nextPosition)) {
        lastPosition = position;
        nextPosition =
            position.toBuilder().setResponseIndex(position.getResponseIndex() + 1).build();
        FollowResponse.Builder response = FollowResponse.newBuilder().setNextPosition(nextPosition);
        unsentRows = unsentRows != null && unsentRows.hasNext() ? unsentRows : null;
        lastResponse =
            unsentRows == null
                ? completedFuture(takeBacklog(response))
                : takeRows(unsentRows, response);
      }
      return position.equals(lastPosition) ? lastResponse : failSession();
    }

    private CompletableFuture<FollowResponse> takeRows(
        Iterator<MetadataRow> rows, FollowResponse.Builder response) {
      return term.computeInBackground(
          () -> response.addPages(encodeRows(takeMessages(rows))).setHasMore(true).build());
    }

    private FollowResponse takeBacklog(FollowResponse.Builder response) {
      List<FollowPage> pages = takeMessages(backlog.iterator());
      pages.forEach(_ -> backlogBytes -= backlog.removeFirst().getSerializedSize());
      return response.addAllPages(pages).setHasMore(!backlog.isEmpty()).build();
    }

    private static <T extends MessageLite> List<T> takeMessages(Iterator<T> source) {
      var messages = new ArrayList<T>();
      for (long sizeBytes = 0; sizeBytes < MAX_RESPONSE_BYTES && source.hasNext(); ) {
        messages.add(source.next());
        sizeBytes += messages.getLast().getSerializedSize();
      }
      return messages;
    }
  }
}
