package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.Limits;
import java.util.List;

/**
 * The immutable definition of a table.
 *
 * @param maxRegionSizeBytes the size at which a region splits, or 0 for the cluster's default
 * @param seriesPrefixLength the number of leading key bytes that name a series, or 0. It speeds up
 *     scans within one series
 * @param hasMillisecondTimestamps whether every timestamp must be a multiple of 1,000 microseconds
 */
public record TableDefinition(
    String name,
    List<FamilyDefinition> families,
    long maxRegionSizeBytes,
    int seriesPrefixLength,
    boolean hasMillisecondTimestamps) {
  public TableDefinition {
    families = List.copyOf(families);
    Arguments.checkRange("maxRegionSizeBytes", maxRegionSizeBytes, 0, Long.MAX_VALUE);
    Arguments.checkRange("seriesPrefixLength", seriesPrefixLength, 0, Limits.MAX_KEY_BYTES);
  }

  /** Creates the definition of a table with microsecond timestamps. */
  public TableDefinition(
      String name,
      List<FamilyDefinition> families,
      long maxRegionSizeBytes,
      int seriesPrefixLength) {
    this(name, families, maxRegionSizeBytes, seriesPrefixLength, false);
  }

  /** Returns a definition that has no family yet. */
  public static TableDefinition create(String name) {
    return new TableDefinition(name, List.of(), 0, 0);
  }

  /** Adds a family that keeps one version of each column. */
  public TableDefinition withFamily(String family) {
    return withFamily(family, Retention.DEFAULT);
  }

  public TableDefinition withFamily(String family, Retention retention) {
    var newFamilies = Arguments.appendElement(families, new FamilyDefinition(family, retention));
    return new TableDefinition(
        name, newFamilies, maxRegionSizeBytes, seriesPrefixLength, hasMillisecondTimestamps);
  }

  public TableDefinition withMaxRegionSize(long sizeBytes) {
    return new TableDefinition(
        name, families, sizeBytes, seriesPrefixLength, hasMillisecondTimestamps);
  }

  public TableDefinition withSeriesPrefixLength(int length) {
    return new TableDefinition(
        name, families, maxRegionSizeBytes, length, hasMillisecondTimestamps);
  }

  /** Rounds server-assigned timestamps down to milliseconds, and rejects finer explicit ones. */
  public TableDefinition withMillisecondTimestamps() {
    return new TableDefinition(name, families, maxRegionSizeBytes, seriesPrefixLength, true);
  }
}
