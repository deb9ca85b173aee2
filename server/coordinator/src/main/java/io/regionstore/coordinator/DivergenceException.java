package io.regionstore.coordinator;

import java.io.IOException;

/** A proposal would not produce its leader's digest on a tree that passes its verification. */
final class DivergenceException extends IOException {
  private static final long serialVersionUID = 1;

  DivergenceException(long zxid) {
    super(
        "the digest of this member's tree differs from the leader's at zxid=0x%x".formatted(zxid));
  }
}
