package io.regionstore.fileservice.disk;

/**
 * A file server's space for logs. As it shrinks, region servers first admit no new write, then
 * their logs' appends are rejected, and the metadata log's last. So admitted writes complete, and
 * the master can still commit the drop that frees space.
 *
 * @param reservedBytes the value of {@code file-server.reserved-space}
 */
public record LogSpace(long freeBytes, long reservedBytes) {
  /** Returns how many bytes of new writes may be admitted, which is negative on a full disk. */
  public long getAdmissibleBytes() {
    return freeBytes - reservedBytes / 4;
  }

  public boolean acceptsAppends(boolean isMetadata) {
    return freeBytes >= reservedBytes / (isMetadata ? 64 : 8);
  }
}
