package io.regionstore.storage.row;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Combines consecutive retired rules, so that a row without a write between them is merged once.
 *
 * <p>A rule removes only the oldest versions of a column, which changes the version number of no
 * remaining cell. Applying rules in sequence therefore equals applying their union.
 *
 * <p>It caches the results for one schema, and is used by one thread at a time.
 */
final class RetiredRuleCombiner {
  /** Bounds the encoded size of the cached rules. */
  private static final int MAX_CACHED_BYTES = 256 << 10;

  private record VersionRange(int startVersion, int endVersion) {}

  private final Map<VersionRange, Retention> retentionsByRange = new HashMap<>();
  private @Nullable TableSchema cachedSchema;
  private long cachedBytes;
  private long combinedBytes;

  /** Returns the union of the rules of the retention versions in [startVersion, endVersion). */
  @SuppressWarnings("ReferenceEquality") // A comparison of contents would read every retired rule.
  Retention combineRules(TableSchema schema, int startVersion, int endVersion) {
    if (schema != cachedSchema || cachedBytes > MAX_CACHED_BYTES) {
      cachedSchema = schema;
      cachedBytes = 0;
      retentionsByRange.clear();
    }

    return retentionsByRange.computeIfAbsent(
        new VersionRange(startVersion, endVersion),
        range -> {
          TableSchema rules = buildUnion(schema, range);
          cachedBytes += rules.getSerializedSize();
          return new Retention(rules, ExpiryBoundary.EVALUATION_TIME_MICROS);
        });
  }

  /** Returns the encoded size of the rules that cache misses have read since the last call. */
  long takeCombinedBytes() {
    long sizeBytes = combinedBytes;
    combinedBytes = 0;
    return sizeBytes;
  }

  private TableSchema buildUnion(TableSchema schema, VersionRange range) {
    var boundariesByFamilyId = new TreeMap<Integer, ExpiryBoundary>();
    for (RetiredRules retired :
        schema.getRetiredRulesList().subList(range.startVersion(), range.endVersion())) {
      combinedBytes += retired.getSerializedSize();
      for (FamilySchema family : retired.getRules().getFamiliesList()) {
        boundariesByFamilyId
            .computeIfAbsent(family.getFamilyId(), _ -> new ExpiryBoundary())
            .addRule(family.getRetention(), retired.getRetiredAtMicros());
      }
    }

    TableSchema.Builder union = TableSchema.newBuilder();
    boundariesByFamilyId.forEach(
        (familyId, boundary) ->
            union.addFamiliesBuilder().setFamilyId(familyId).setRetention(boundary.buildRule()));
    return union.build();
  }
}
