package io.regionstore.coordinator;

import java.io.IOException;

/** A tree lacks the digest of its own last transaction, so it is corrupt. */
final class DigestMismatchException extends IOException {
  private static final long serialVersionUID = 1;

  DigestMismatchException(long zxid) {
    super("the digest of the tree differs from that of its transaction zxid=0x%x".formatted(zxid));
  }
}
