package io.regionstore.coordination;

import java.io.IOException;

/** A transaction does not produce on this member's tree the digest that its leader computed. */
@SuppressWarnings("serial") // It is never serialized.
final class DigestMismatchException extends IOException {
  private final long zxid;

  DigestMismatchException(long zxid) {
    super(
        "the digest of this member's tree differs from the leader's at zxid=0x%x".formatted(zxid));
    this.zxid = zxid;
  }

  long getZxid() {
    return zxid;
  }
}
