package io.regionstore.client;

import io.regionstore.protocol.Limits;
import java.util.List;

/**
 * The immutable definition of a table.
 *
 * @param maxRegionSizeBytes the size at which a region splits, or 0 for the cluster's default
 * @param seriesPrefixLength the number of leading key bytes that name a series, or 0. It speeds up
 *     scans within one series
 */
public record TableDefinition(
    String name, List<FamilyDefinition> families, long maxRegionSizeBytes, int seriesPrefixLength) {
  public TableDefinition {
    families = List.copyOf(families);
    Arguments.checkRange("maxRegionSizeBytes", maxRegionSizeBytes, 0, Long.MAX_VALUE);
    Arguments.checkRange("seriesPrefixLength", seriesPrefixLength, 0, Limits.MAX_KEY_BYTES);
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
    return new TableDefinition(name, newFamilies, maxRegionSizeBytes, seriesPrefixLength);
  }

  public TableDefinition withMaxRegionSize(long sizeBytes) {
    return new TableDefinition(name, families, sizeBytes, seriesPrefixLength);
  }

  public TableDefinition withSeriesPrefixLength(int length) {
    return new TableDefinition(name, families, maxRegionSizeBytes, length);
  }
}
