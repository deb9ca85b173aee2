package io.regionstore.fileservice.disk;

/**
 * The durable part of a replica.
 *
 * @param length the end offset of the last valid page
 * @param pageCount the index of the page at which the next commit starts, or 0 for a {@code
 *     JournalReplica}
 * @param isDamaged whether a page that had been synced is invalid
 */
public record Extent(long length, int pageCount, boolean isDamaged) {
  /** The extent of a new replica, which consists of the summary page. */
  public static final Extent EMPTY = new Extent(0, 1, false);

  public Extent withDamage() {
    return new Extent(length, pageCount, true);
  }
}
