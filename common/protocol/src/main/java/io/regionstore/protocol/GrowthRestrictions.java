package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** The messages with which masters and region servers report a {@link GrowthRestriction}. */
public final class GrowthRestrictions {
  private static final String HEAP_CAUSE =
      " because the tables' metadata is at its limit in the master's heap";
  private static final String REMEDY =
      ": compact a table, merge regions, drop a table or an undo snapshot, or raise the heap of every master";

  private GrowthRestrictions() {}

  public static String describeRestriction(GrowthRestriction restriction) {
    return switch (restriction) {
      case NO_RESTRICTION, UNRECOGNIZED -> "the tables' metadata is within its limits";
      case NO_SPLITS ->
          "splits are rejected" + HEAP_CAUSE + ", or the split keys are at theirs" + REMEDY;
      case NO_WRITES -> "writes and splits are rejected" + HEAP_CAUSE + REMEDY;
      case NO_FLUSHES ->
          "writes, splits, flushes and range deletes are rejected" + HEAP_CAUSE + REMEDY;
    };
  }

  public static StoreException createError(GrowthRestriction restriction) {
    return new StoreException(ErrorCode.UNAVAILABLE, describeRestriction(restriction));
  }
}
