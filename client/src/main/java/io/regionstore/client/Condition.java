package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import org.jspecify.annotations.Nullable;

/** The test of a check-and-mutate operation on the row's present content. Immutable. */
public final class Condition {
  @InternalApi public final Selection selection;
  @InternalApi public final byte @Nullable [] expectedValue;
  @InternalApi public final boolean isNegated;

  private Condition(Selection selection, byte @Nullable [] expectedValue, boolean isNegated) {
    this.selection = selection;
    this.expectedValue = expectedValue;
    this.isNegated = isNegated;
  }

  /** Holds if {@code selection} yields a cell. */
  public static Condition cellExists(Selection selection) {
    if (selection.content != Selection.Content.CELLS) {
      throw new InvalidRequestException("the selection of a condition cannot be keys-only");
    }
    return new Condition(selection, null, false);
  }

  /** Holds if {@code filter}, applied to every version of every column, outputs a cell. */
  public static Condition filterMatches(RowFilter filter) {
    return cellExists(Selection.NEWEST.withAllVersions().withFilter(filter));
  }

  public static Condition rowExists() {
    return cellExists(Selection.NEWEST);
  }

  public static Condition rowIsAbsent() {
    return rowExists().negate();
  }

  public static Condition columnExists(String family, byte[] qualifier) {
    return cellExists(Selection.NEWEST.withColumn(family, qualifier));
  }

  public static Condition columnIsAbsent(String family, byte[] qualifier) {
    return columnExists(family, qualifier).negate();
  }

  /** Holds if the newest version of the column has {@code expectedValue}. */
  public static Condition valueEquals(String family, byte[] qualifier, byte[] expectedValue) {
    Arguments.checkValue(expectedValue);
    return new Condition(
        Selection.NEWEST.withColumn(family, qualifier), expectedValue.clone(), false);
  }

  public static Condition valueEquals(String family, String qualifier, String expectedValue) {
    return valueEquals(
        family, Arguments.encodeUtf8(qualifier), Arguments.encodeUtf8(expectedValue));
  }

  public Condition negate() {
    return new Condition(selection, expectedValue, !isNegated);
  }
}
