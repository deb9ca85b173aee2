package io.regionstore.client;

import io.regionstore.protocol.ByteText;

/**
 * One region of a table. It holds the keys in [startKey, endKey), and an empty key is unbounded.
 *
 * @param epoch rises when the region's owner or range changes
 * @param state in lower case, such as {@code online}
 * @param referenceCount the files that the region shares by key bounds and has yet to rewrite
 */
public record RegionInfo(
    long id,
    byte[] startKey,
    byte[] endKey,
    long epoch,
    String serverName,
    String state,
    long sizeBytes,
    int fileCount,
    int referenceCount) {
  public boolean isOnline() {
    return state.equals("online");
  }

  @Override
  public String toString() {
    return "RegionInfo[id=%d, startKey=%s, endKey=%s, epoch=%d, serverName=%s, state=%s, sizeBytes=%d, fileCount=%d, referenceCount=%d]"
        .formatted(
            id,
            ByteText.format(startKey),
            ByteText.format(endKey),
            epoch,
            serverName,
            state,
            sizeBytes,
            fileCount,
            referenceCount);
  }
}
