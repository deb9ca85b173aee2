package io.regionstore.master.table;

import io.regionstore.master.store.MetadataStore;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.TableSchema;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Keeps one version from naming two sets of families. A cluster that returns to a copy of its
 * directories assigns the discarded family ids again, and only the version of a request shows that
 * its client has cached those. Neither the stored state nor a clock tells the two histories apart,
 * so a change to the set of families, or of the restarts of a stream, skips a random number of
 * versions.
 */
final class SchemaVersions {
  /** Leaves the upper half of the positive versions to increments of 1. */
  private static final int MAX_SKIPPED_VERSION = 1 << 30;

  /** A skip is below this fraction of the remaining versions: 262,144 at first. */
  private static final int SKIP_DIVISOR = 4096;

  private final RandomGenerator random;

  /** A later table was created in this term, and so after any return to a copy. */
  private final long lastInheritedTableId;

  /** Must be called at the start of a term. */
  SchemaVersions(MetadataStore store) {
    random = store.getTerm().getContext().environment().getRandom();
    lastInheritedTableId = store.getState().getCounters().getLastTableId();
  }

  /** Returns {@code next}, with a higher version if its families or restarts have changed. */
  TableSchema randomizeVersion(TableSchema current, TableSchema next) {
    int skipBound = (MAX_SKIPPED_VERSION - next.getVersion()) / SKIP_DIVISOR;
    return next.getTableId() > lastInheritedTableId
            || skipBound <= 0
            || (listFamilyIds(current).equals(listFamilyIds(next))
                && current.getRestartCount() == next.getRestartCount())
        ? next
        : next.toBuilder().setVersion(next.getVersion() + random.nextInt(skipBound)).build();
  }

  private static List<Integer> listFamilyIds(TableSchema schema) {
    return schema.getFamiliesList().stream().map(FamilySchema::getFamilyId).toList();
  }
}
