package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.Limits;
import java.time.Duration;
import java.util.List;

/**
 * The immutable definition of a table.
 *
 * @param maxRegionSizeBytes the size at which a region splits, or 0 for the cluster's default
 * @param seriesPrefixLength the number of leading key bytes that name a series, or 0. It speeds up
 *     scans within one series
 * @param hasMillisecondTimestamps whether every timestamp must be a multiple of 1,000 microseconds
 * @param changeRetention how long the table's change stream keeps a change, or zero for no stream
 */
public record TableDefinition(
    String name,
    List<FamilyDefinition> families,
    long maxRegionSizeBytes,
    int seriesPrefixLength,
    boolean hasMillisecondTimestamps,
    Duration changeRetention) {
  public TableDefinition {
    families = List.copyOf(families);
    Arguments.checkRange("maxRegionSizeBytes", maxRegionSizeBytes, 0, Long.MAX_VALUE);
    Arguments.checkRange("seriesPrefixLength", seriesPrefixLength, 0, Limits.MAX_KEY_BYTES);
  }

  /** Creates the definition of a table without a change stream. */
  public TableDefinition(
      String name,
      List<FamilyDefinition> families,
      long maxRegionSizeBytes,
      int seriesPrefixLength,
      boolean hasMillisecondTimestamps) {
    this(
        name,
        families,
        maxRegionSizeBytes,
        seriesPrefixLength,
        hasMillisecondTimestamps,
        Duration.ZERO);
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
        name,
        newFamilies,
        maxRegionSizeBytes,
        seriesPrefixLength,
        hasMillisecondTimestamps,
        changeRetention);
  }

  public TableDefinition withMaxRegionSize(long sizeBytes) {
    return new TableDefinition(
        name, families, sizeBytes, seriesPrefixLength, hasMillisecondTimestamps, changeRetention);
  }

  public TableDefinition withSeriesPrefixLength(int length) {
    return new TableDefinition(
        name, families, maxRegionSizeBytes, length, hasMillisecondTimestamps, changeRetention);
  }

  /** Rounds server-assigned timestamps down to milliseconds, and rejects finer explicit ones. */
  public TableDefinition withMillisecondTimestamps() {
    return new TableDefinition(
        name, families, maxRegionSizeBytes, seriesPrefixLength, true, changeRetention);
  }

  /** Gives the table a change stream. {@code retention} is from 1 minute to 30 days. */
  public TableDefinition withChangeRetention(Duration retention) {
    return new TableDefinition(
        name,
        families,
        maxRegionSizeBytes,
        seriesPrefixLength,
        hasMillisecondTimestamps,
        retention);
  }
}
