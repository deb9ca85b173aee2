package io.regionstore.coordinator;

import java.io.IOException;
import java.nio.file.Path;

/** This member's snapshots and logs cannot produce the tree at a zxid that it must have. */
@SuppressWarnings("serial") // It is never serialized.
final class IncompleteLogException extends IOException {
  IncompleteLogException(long lastZxid, long expectedZxid) {
    super(
        "the snapshots and logs are readable up to zxid=0x%x, expected 0x%x"
            .formatted(lastZxid, expectedZxid));
  }

  IncompleteLogException(Path path, Exception cause) {
    super("cannot read " + path + ": " + cause, cause);
  }
}
