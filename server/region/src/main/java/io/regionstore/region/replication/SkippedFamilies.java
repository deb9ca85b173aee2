package io.regionstore.region.replication;

import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.TableSchema;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A replica never adopts a family that its source adds and drops between two of its master's polls.
 * A row without its cells of such a family is no state of the source, so a segment copies its rows
 * again instead of applying a write to one.
 */
final class SkippedFamilies {
  private SkippedFamilies() {}

  /** Returns whether {@code sourceSchema} precedes the drop of a family that the replica lacks. */
  static boolean isSchemaOutdated(TableSchema sourceSchema, TableSchema replicaSchema) {
    Set<Integer> familyIds = listFamilyIds(replicaSchema);
    return sourceSchema.getFamiliesList().stream()
        .map(FamilySchema::getFamilyId)
        .anyMatch(id -> id <= replicaSchema.getLastFamilyId() && !familyIds.contains(id));
  }

  /** No change of {@code result} may be ahead of {@code replicaSchema}. */
  static boolean hasCellOfSkippedFamily(ChangeResult result, TableSchema replicaSchema) {
    if (replicaSchema.getFamiliesCount() == replicaSchema.getLastFamilyId()) {
      return false;
    }
    Set<Integer> familyIds = listFamilyIds(replicaSchema);
    var mutation = new MutationCursor();
    for (var changes = new PackedChanges(result.getChanges()); changes.advance(); ) {
      if (changes.isRangeDelete()) {
        continue;
      }
      for (changes.resetMutationCursor(mutation); mutation.advance(); ) {
        if (mutation.getType() == MutationType.SET_CELL
            && !familyIds.contains(mutation.getFamilyId())) {
          return true;
        }
      }
    }
    return false;
  }

  private static Set<Integer> listFamilyIds(TableSchema schema) {
    return schema.getFamiliesList().stream()
        .map(FamilySchema::getFamilyId)
        .collect(Collectors.toSet());
  }
}
