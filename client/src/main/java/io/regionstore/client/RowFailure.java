package io.regionstore.client;

import io.regionstore.protocol.ByteText;

/**
 * Why one row of a batch or bulk writer failed.
 *
 * @param index the row's index in its batch, or among all rows that the bulk writer has accepted
 */
public record RowFailure(long index, byte[] key, RegionStoreException cause) {
  /** Returns an exception that reports this failure as one of {@code failedRowCount}. */
  @InternalApi
  public RegionStoreException summarize(long failedRowCount) {
    return cause.copyWithMessage(
        "%d row(s) failed, including '%s' at index %d: %s"
            .formatted(failedRowCount, ByteText.format(key), index, cause.getMessage()));
  }

  /** Returns the failure that better represents both: an unknown outcome, or else this one. */
  @InternalApi
  public RowFailure selectMoreSevere(RowFailure other) {
    return other.cause instanceof OutcomeUnknownException
            && !(cause instanceof OutcomeUnknownException)
        ? other
        : this;
  }

  @Override
  public String toString() {
    return "RowFailure[index=%d, key=%s, cause=%s]".formatted(index, ByteText.format(key), cause);
  }
}
