package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TimestampUnit;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes to one row that are applied atomically and in order. Strings are encoded as UTF-8.
 *
 * <p>Every method copies its arguments, and throws {@link InvalidRequestException} if one exceeds a
 * limit. An instance is not thread-safe. An operation uses the changes that it holds at the call.
 */
public final class RowMutation {
  /** An upper bound on the bytes that one packed mutation needs beside qualifier and value. */
  private static final int MAX_HEADER_BYTES = 27;

  private final byte[] key;
  // Append-only, so that a snapshot needs no copy. A family id is an index in families, plus 1.
  private final ByteWriter packedMutations = new ByteWriter(0);
  private List<String> families = List.of();
  private @Nullable BitSet roundedCellOffsets;
  private boolean allowsAnyTimestamp;
  private boolean mayNeedExemption;

  private RowMutation(byte[] key) {
    this.key = Arguments.copyKey(key);
  }

  public static RowMutation create(byte[] key) {
    return new RowMutation(key);
  }

  public static RowMutation create(String key) {
    return create(Arguments.encodeUtf8(key));
  }

  public byte[] getKey() {
    return key.clone();
  }

  /**
   * Makes later {@code setCell} calls accept a timestamp that is probably in nanoseconds. Use it to
   * copy stored cells, or if the timestamps are not times.
   */
  public RowMutation allowAnyTimestamp() {
    allowsAnyTimestamp = true;
    return this;
  }

  /** Writes a cell whose timestamp the server assigns. */
  public RowMutation setCell(String family, byte[] qualifier, byte[] value) {
    return addCell(family, qualifier, PackedMutations.SERVER_TIMESTAMP, value);
  }

  public RowMutation setCell(String family, String qualifier, byte[] value) {
    return setCell(family, Arguments.encodeUtf8(qualifier), value);
  }

  public RowMutation setCell(String family, String qualifier, String value) {
    return setCell(family, qualifier, Arguments.encodeUtf8(value));
  }

  /**
   * Writes a cell at {@code timestampMicros}, replacing any version with that timestamp. Rejects a
   * time from 1980 to 2099 in nanoseconds, unless {@link #allowAnyTimestamp} was called: such a
   * cell would never expire, and would hide every later write.
   */
  public RowMutation setCell(String family, byte[] qualifier, long timestampMicros, byte[] value) {
    Arguments.checkRange("timestampMicros", timestampMicros, 0, PackedMutations.END_OF_TIME - 1);
    if (!allowsAnyTimestamp && TimestampUnit.NANOSECONDS.isProbableUnitOf(timestampMicros)) {
      throw new InvalidRequestException(
          "timestamp=%d %s"
              .formatted(
                  timestampMicros,
                  TimestampUnit.NANOSECONDS.describeMismatch(
                      timestampMicros, TimestampUnit.MICROSECONDS)));
    }
    mayNeedExemption |= TimestampUnit.followsProbableYears(timestampMicros);
    return addCell(family, qualifier, timestampMicros, value);
  }

  public RowMutation setCell(String family, String qualifier, long timestampMicros, String value) {
    return setCell(
        family, Arguments.encodeUtf8(qualifier), timestampMicros, Arguments.encodeUtf8(value));
  }

  /**
   * As {@link #setCell(String, byte[], long, byte[])}, but a table with millisecond granularity
   * rounds {@code timestampMicros} down instead of rejecting it.
   */
  public RowMutation setCellWithRoundedTimestamp(
      String family, byte[] qualifier, long timestampMicros, byte[] value) {
    int offset = packedMutations.getLength();
    setCell(family, qualifier, timestampMicros, value);
    if (roundedCellOffsets == null) {
      roundedCellOffsets = new BitSet();
    }
    roundedCellOffsets.set(offset);
    return this;
  }

  public RowMutation deleteRow() {
    checkCapacity(0);
    PackedMutations.writeDeleteRow(packedMutations);
    return this;
  }

  public RowMutation deleteFamily(String family) {
    checkCapacity(0);
    PackedMutations.writeDeleteFamily(packedMutations, registerFamily(family));
    return this;
  }

  /** Deletes every version of a column. */
  public RowMutation deleteColumn(String family, byte[] qualifier) {
    return deleteColumn(family, qualifier, 0, PackedMutations.END_OF_TIME);
  }

  public RowMutation deleteColumn(String family, String qualifier) {
    return deleteColumn(family, Arguments.encodeUtf8(qualifier));
  }

  /** Deletes the versions of a column with timestamps in [startMicros, endMicros). */
  public RowMutation deleteColumn(
      String family, byte[] qualifier, long startMicros, long endMicros) {
    Arguments.checkQualifier(qualifier);
    Arguments.checkTimeRange(startMicros, endMicros);
    checkCapacity(qualifier.length);
    PackedMutations.writeDeleteColumn(
        packedMutations, registerFamily(family), qualifier, startMicros, endMicros);
    return this;
  }

  @InternalApi
  public MutationSnapshot takeSnapshot() {
    return new MutationSnapshot(
        key,
        families,
        packedMutations.getArray(),
        packedMutations.getLength(),
        roundedCellOffsets == null ? null : (BitSet) roundedCellOffsets.clone(),
        mayNeedExemption);
  }

  private RowMutation addCell(String family, byte[] qualifier, long timestampMicros, byte[] value) {
    Arguments.checkQualifier(qualifier);
    Arguments.checkValue(value);
    checkCapacity(qualifier.length + value.length);
    PackedMutations.writeSetCell(
        packedMutations, registerFamily(family), qualifier, timestampMicros, value);
    return this;
  }

  private void checkCapacity(int payloadBytes) {
    Arguments.checkLength(
        "row mutation",
        (long) packedMutations.getLength() + payloadBytes + MAX_HEADER_BYTES,
        Limits.MAX_MUTATION_BYTES);
    packedMutations.reserve(payloadBytes + MAX_HEADER_BYTES);
  }

  private int registerFamily(String family) {
    int index = families.indexOf(family);
    if (index >= 0) {
      return index + 1;
    }
    Arguments.checkRange(
        "the number of families in a mutation", families.size() + 1L, 1, Limits.MAX_FAMILY_COUNT);
    families =
        families.isEmpty()
            ? List.of(family)
            : List.copyOf(Arguments.appendElement(families, family));
    return families.size();
  }
}
