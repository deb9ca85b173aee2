package io.regionstore.client.internal.scan;

import io.regionstore.client.Selection;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.RequestGrouper;
import io.regionstore.client.internal.routing.RequestGrouper.RequestSender;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.rpc.Address;

/**
 * Lets the unrelated small reads of one turn of the event loop share a request. Only a read's first
 * attempt is shared, so that a large or unreadable row costs the others at most one attempt. See
 * journal/decisions/read-coalescing.md.
 */
final class ReadCoalescer<O extends Operation> {
  /** About 30 gets or 15 scans. A larger request saves little more, and delays its first read. */
  private static final int MAX_REQUEST_BYTES = 16 << 10;

  private final TableRouter router;
  private final RequestSender<O> sender;
  private Selection selection = Selection.NEWEST;

  /** Takes only reads of {@link #selection}. */
  private RequestGrouper<O> grouper;

  ReadCoalescer(TableRouter router, RequestSender<O> sender) {
    this.router = router;
    this.sender = sender;
    this.grouper = createGrouper();
  }

  /** Returns false if {@code read} needs a request of its own. */
  @SuppressWarnings("ReferenceEquality") // A busy caller reuses its selection.
  boolean tryAdd(Schema schema, Address server, Selection readSelection, O read, int sizeBytes) {
    // A request has one timeout, and a filter can make a read of any size costly.
    if (read.wasCoalesced
        || read.scope.deadlineNanos().isPresent()
        || readSelection.filter != null) {
      return false;
    }
    if (readSelection != selection) {
      selection = readSelection;
      grouper = createGrouper();
    }
    read.wasCoalesced = true;
    grouper.add(schema, server, read, sizeBytes);
    return true;
  }

  private RequestGrouper<O> createGrouper() {
    return new RequestGrouper<>(router, sender, MAX_REQUEST_BYTES);
  }
}
