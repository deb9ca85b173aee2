package io.regionstore.fileservice.erasure;

import io.regionstore.fileservice.wire.BuildResponse;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The CRC32C and the fingerprint of a shard. The fingerprint is linear over the code's field, so
 * the fingerprints of a file's shards satisfy the parity equations. That lets the master verify
 * shards against each other without reading them.
 */
public final class ShardDigest {
  private final CRC32C checksum = new CRC32C();
  private long fingerprint;

  /** Adds the shard's next {@code bytes}, whose length is a multiple of 8. */
  public void addBytes(byte[] bytes) {
    checksum.update(bytes);
    ByteBuffer words = ByteBuffer.wrap(bytes);
    while (words.hasRemaining()) {
      fingerprint = GaloisField.doubleElements(fingerprint) ^ words.getLong();
    }
  }

  public BuildResponse createResponse() {
    return BuildResponse.newBuilder()
        .setChecksum((int) checksum.getValue())
        .setFingerprint(fingerprint)
        .build();
  }
}
