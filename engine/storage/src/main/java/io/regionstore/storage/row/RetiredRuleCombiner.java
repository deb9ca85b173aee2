package io.regionstore.storage.row;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.LifetimeExtension;
import io.regionstore.protocol.LifetimeExtensions;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates any range of consecutive retired rules of one schema in logarithmic time.
 *
 * <p>A rule removes only the oldest versions of a column, which changes the version number of no
 * remaining cell. Applying rules in sequence therefore equals applying their union. A range is
 * divided into aligned blocks whose lengths are powers of two, and each block's union is cached.
 *
 * <p>It is used by one thread at a time.
 */
final class RetiredRuleCombiner {
  private record Block(Map<Integer, ExpiryBoundary> boundariesByFamilyId) {}

  private record Query(int familyId, int startVersion, int endVersion, int newerVersionCount) {}

  private final TableSchema schema;

  /** The midpoint of a block identifies it, so the index is its start plus its end version. */
  private final @Nullable Block[] blocks;

  /** Most columns of a wide row repeat the query of the preceding one. */
  private @Nullable Query lastQuery;

  private long lastCutoffMicros;
  private long combinedBytes;

  RetiredRuleCombiner(TableSchema schema) {
    this.schema = schema;
    blocks = new Block[2 * schema.getRetiredRulesCount()];
  }

  TableSchema getSchema() {
    return schema;
  }

  /**
   * Returns how many of a column's oldest {@code versions} the rules of the retention versions in
   * [startVersion, endVersion) expire.
   */
  int countExpiredVersions(int familyId, int startVersion, int endVersion, TimestampSet versions) {
    int low = 0;
    int high = versions.getSize();
    // The first probe is the oldest version, because usually none has expired.
    for (int rank = 0; low < high; rank = (low + high) >>> 1) {
      var query = new Query(familyId, startVersion, endVersion, versions.getSize() - 1 - rank);
      if (versions.getTimestampMicros(rank) < getCutoffMicros(query)) {
        low = rank + 1;
      } else {
        high = rank;
      }
    }

    return low;
  }

  /** Returns the encoded size of the rules that cache misses have read since the last call. */
  long takeCombinedBytes() {
    long sizeBytes = combinedBytes;
    combinedBytes = 0;
    return sizeBytes;
  }

  private long getCutoffMicros(Query query) {
    if (query.equals(lastQuery)) {
      return lastCutoffMicros;
    }

    long cutoffMicros = 0;
    for (int version = query.startVersion(); version < query.endVersion(); ) {
      int length =
          Integer.lowestOneBit(version | Integer.highestOneBit(query.endVersion() - version));
      ExpiryBoundary boundary =
          getBlock(version, version + length).boundariesByFamilyId().get(query.familyId());
      if (boundary != null) {
        cutoffMicros = Math.max(cutoffMicros, boundary.getCutoffMicros(query.newerVersionCount()));
      }

      version += length;
    }

    lastQuery = query;
    lastCutoffMicros = cutoffMicros;
    return cutoffMicros;
  }

  private Block getBlock(int startVersion, int endVersion) {
    Block block = blocks[startVersion + endVersion];
    if (block == null) {
      block = buildBlock(startVersion, endVersion);
      blocks[startVersion + endVersion] = block;
    }

    return block;
  }

  private Block buildBlock(int startVersion, int endVersion) {
    var boundariesByFamilyId = new HashMap<Integer, ExpiryBoundary>();
    for (RetiredRules retired : schema.getRetiredRulesList().subList(startVersion, endVersion)) {
      combinedBytes += retired.getSerializedSize();
      long retiredAtMicros = retired.getRetiredAtMicros();
      // A later jump of the clocks must not change what the rules had expired.
      List<LifetimeExtension> extensions =
          schema.getLifetimeExtensionsList().stream()
              .filter(extension -> extension.getEndMicros() < retiredAtMicros)
              .toList();
      for (FamilySchema family : retired.getRules().getFamiliesList()) {
        boundariesByFamilyId
            .computeIfAbsent(family.getFamilyId(), _ -> new ExpiryBoundary())
            .addRule(
                family.getRetention(),
                ageMicros ->
                    LifetimeExtensions.lowerCutoff(extensions, retiredAtMicros - ageMicros));
      }
    }

    return new Block(boundariesByFamilyId);
  }
}
