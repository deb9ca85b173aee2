package io.regionstore.client;

import com.google.protobuf.ByteString;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.scan.ChangeDecoder;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeCursors;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.KeyRange;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * One region's response to a cursor, for the gateway and for replication.
 *
 * @param schema the version under which the server read the page
 * @param wasAlone whether the query had a request of its own, and so could read files
 */
@InternalApi
public record ChangeStreamPage(
    ChangeCursor queryCursor, ChangeResult result, Schema schema, boolean wasAlone) {
  /**
   * A change with some of its mutations. The following parts have the rest, unless it is the last.
   */
  public record Part(Change change, boolean isLast) {}

  /** Returns whether a further query should follow at once. */
  public boolean hasBacklog() {
    boolean hasAdvanced =
        !result.getCursor().getNextChangeKey().equals(queryCursor.getNextChangeKey());
    return result.getIsCaughtUp() ? result.getCursor().hasCopyKey() : hasAdvanced || !wasAlone;
  }

  /** Returns the part of the query's cursor that lies beyond the region. */
  public Optional<ChangeCursor> findRemainder() {
    ByteString endKey = result.getCursor().getEndKey();
    return endKey.equals(queryCursor.getEndKey())
        ? Optional.empty()
        : Optional.of(
            ChangeCursors.narrowCursor(queryCursor, new KeyRange(endKey, queryCursor.getEndKey())));
  }

  public List<Change> decodeChanges() {
    return ChangeDecoder.decodeChanges(result.getChanges(), schema);
  }

  /** Decodes on demand, since the objects of small mutations are many times their packed size. */
  public Iterator<Part> iterateParts() {
    return ChangeDecoder.iterateParts(result.getChanges(), schema);
  }
}
