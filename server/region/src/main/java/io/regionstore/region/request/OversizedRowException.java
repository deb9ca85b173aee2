package io.regionstore.region.request;

import com.google.protobuf.ByteString;

/** A replica's row is too large for a further change, so it must be copied from the source. */
public final class OversizedRowException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ByteString key;

  OversizedRowException(ByteString key) {
    super("a row of the replica exceeds the stored size of any source's row");
    this.key = key;
  }

  public ByteString getKey() {
    return key;
  }
}
