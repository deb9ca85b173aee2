package io.regionstore.fileservice.disk;

/**
 * A file server's space for logs. As it shrinks, region servers first admit no new write, then
 * their logs' appends are rejected, and the metadata log's last. So admitted writes complete, and
 * the master can still commit the drop that frees space.
 *
 * @param heldBytes the space in the file of a {@link ReservingDisk}, which counts as free
 * @param reservedBytes the value of {@code file-server.reserved-space}
 */
public record LogSpace(long freeBytes, long heldBytes, long reservedBytes) {
  private static final long MIN_RESERVE_FILE_BYTES = 1 << 20;
  private static final long MAX_RESERVE_FILE_BYTES = 64 << 20;

  /** Returns the full size of the reserve file, for a {@code file-server.reserved-space}. */
  public static long getReserveFileBytes(long reservedBytes) {
    return Math.clamp(reservedBytes / 4, MIN_RESERVE_FILE_BYTES, MAX_RESERVE_FILE_BYTES);
  }

  /** Returns the part of the reserve file that the spills of region servers may use. */
  public static long getMaxSmallSpillBytes(long reservedBytes) {
    return getReserveFileBytes(reservedBytes) / 4;
  }

  /** Returns the space below which only the metadata log takes appends. */
  static long getMetadataReserveBytes(long reservedBytes) {
    return getReserveFileBytes(reservedBytes) / 2;
  }

  /** Returns how many bytes of new writes may be admitted, which is negative on a full disk. */
  public long getAdmissibleBytes() {
    return freeBytes + heldBytes - Math.max(reservedBytes / 4, MIN_RESERVE_FILE_BYTES);
  }

  /** Returns the space above {@code reservedBytes}, which is negative if flushes may be blocked. */
  public long getUnreservedBytes() {
    return freeBytes + heldBytes - reservedBytes;
  }

  public boolean acceptsAppends(boolean isMetadata) {
    return freeBytes >= getMetadataReserveBytes(reservedBytes) / (isMetadata ? 8 : 1) - heldBytes;
  }
}
