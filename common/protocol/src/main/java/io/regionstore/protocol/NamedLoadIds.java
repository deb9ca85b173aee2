package io.regionstore.protocol;

/**
 * The id of a load that a user has named: 32 bits of the name's hash, and 32 of its rows' checksum.
 * Other rows thus have another id, which no release skips, and every release records the name.
 */
public final class NamedLoadIds {
  private static final long NAME_MASK = -1L << Integer.SIZE;

  private NamedLoadIds() {}

  public static long composeId(long nameHash, long rowChecksum) {
    return (nameHash & NAME_MASK) | (rowChecksum & ~NAME_MASK);
  }

  public static boolean hasSameName(long firstLoadId, long secondLoadId) {
    return (firstLoadId & NAME_MASK) == (secondLoadId & NAME_MASK);
  }
}
