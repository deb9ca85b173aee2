package io.regionstore.storage.row;

import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TimestampExemptions;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Sorts the mutations of a request into a {@link Canonicalizer delta} before their timestamp is
 * assigned. It has no state, so any thread may use it.
 */
public final class MutationSorter {
  private static final int MAX_INLINE_MUTATION_COUNT = 4_096;

  /** Represents the server's timestamp during a sort, since a delta has no negative one. */
  private static final long PLACEHOLDER_TIMESTAMP = 0;

  private MutationSorter() {}

  /** Returns whether there are too many mutations to sort within a turn of the event loop. */
  public static boolean hasManyMutations(byte[] array, int offset, int length) {
    var mutation = new MutationCursor();
    mutation.reset(array, offset, length);
    int mutationCount = 0;
    while (mutationCount <= MAX_INLINE_MUTATION_COUNT && mutation.advance()) {
      mutationCount++;
    }
    return mutationCount > MAX_INLINE_MUTATION_COUNT;
  }

  /**
   * Returns mutations that have the same effect as the given ones on any row, at any time. They are
   * sorted, unless the order depends on the row or the time.
   */
  public static ByteBuffer sortMutations(byte[] array, int offset, int length) {
    Slice mutations = Slice.wrap(Arrays.copyOfRange(array, offset, offset + length));
    boolean hasExemptions = TimestampExemptions.decodeCells(mutations.getArray(), 0, length);
    if (isSortable(mutations, /* usesServerTimestamp= */ false)) {
      mutations = new Canonicalizer().canonicalize(mutations);
    } else if (isSortable(mutations, /* usesServerTimestamp= */ true)) {
      setTimestamps(mutations, PLACEHOLDER_TIMESTAMP);
      mutations = new Canonicalizer().canonicalize(mutations);
      setTimestamps(mutations, PackedMutations.SERVER_TIMESTAMP);
    }
    if (hasExemptions) {
      TimestampExemptions.encodeCells(
          mutations.getArray(), mutations.getOffset(), mutations.getLength());
    }
    return ByteBuffer.wrap(mutations.getArray(), mutations.getOffset(), mutations.getLength());
  }

  /** Throws {@code INVALID_ARGUMENT} unless the mutations of {@code entry} are a delta. */
  public static void checkSorted(RowEntryCursor entry, int mutationCount) {
    int endOffset = entry.getMutationsOffset() + entry.getMutationsLength();
    if (new Canonicalizer().findRunEnd(entry.getArray(), entry.getMutationsOffset(), endOffset)
        < endOffset) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the row has %d mutations, and the limit is %d if they delete a time range, or mix server-assigned and explicit timestamps"
              .formatted(mutationCount, Limits.MAX_ELEMENT_COUNT));
    }
  }

  /** Invalid input is not sortable, because a merge could drop it before it is reported. */
  private static boolean isSortable(Slice mutations, boolean usesServerTimestamp) {
    var mutation = new MutationCursor();
    mutation.reset(mutations.getArray(), mutations.getOffset(), mutations.getLength());
    boolean isSortable = mutations.getLength() <= Limits.MAX_MUTATION_BYTES;
    while (isSortable && mutation.advance()) {
      long timestampMicros = mutation.getTimestampMicros();
      isSortable =
          switch (mutation.getType()) {
            case RETENTION_VERSION -> false;
            case DELETE_ROW, DELETE_FAMILY -> true;
            case DELETE_COLUMN ->
                timestampMicros == 0
                    && mutation.getEndTimestampMicros() == PackedMutations.END_OF_TIME;
            case SET_CELL ->
                mutation.getFamilyId() > PackedMutations.LABEL_FAMILY_ID
                    && (usesServerTimestamp
                        ? timestampMicros == PackedMutations.SERVER_TIMESTAMP
                        : timestampMicros >= 0 && timestampMicros < PackedMutations.END_OF_TIME);
          };
    }
    return isSortable;
  }

  private static void setTimestamps(Slice mutations, long timestampMicros) {
    var mutation = new MutationCursor();
    mutation.reset(mutations.getArray(), mutations.getOffset(), mutations.getLength());
    while (mutation.advance()) {
      if (mutation.getType() == MutationType.SET_CELL) {
        mutation.setTimestampMicros(timestampMicros);
      }
    }
  }
}
