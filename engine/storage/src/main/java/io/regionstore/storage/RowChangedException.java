package io.regionstore.storage;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/**
 * A row has changed while it was filtered in the background, and the result is discarded. See
 * {@link ReadContext#requireCurrentRows}. The read can be repeated with the same context.
 */
public final class RowChangedException extends StoreException {
  public RowChangedException() {
    super(ErrorCode.UNAVAILABLE, "the row changed while its condition was evaluated");
  }
}
