package io.regionstore.region.replication;

import io.regionstore.client.ChangeStreamPage;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.SchemaProgress;
import io.regionstore.protocol.TableSchema;
import java.util.Optional;

/**
 * The first point of a page that needs a retention version or a family which the replica has yet to
 * adopt. The master adopts a change of a rule once every segment has reached it, so no row loses a
 * cell to a rule before it has the writes that preceded that rule.
 *
 * @param prefix the part of the page before that point
 * @param requirement what the rest of the page needs
 * @param skipsEarlierWrites whether the range may still lack writes that preceded the change of the
 *     schema, so that its rows are incomplete under the new one. They follow in a copy or, in a
 *     region that has merged, or its replica, from a server that adopted the change later
 */
record SchemaBarrier(
    ChangeStreamPage prefix, SchemaProgress requirement, boolean skipsEarlierWrites) {
  static Optional<SchemaBarrier> findInPage(ChangeStreamPage page, TableSchema replicaSchema) {
    TableSchema sourceSchema = page.schema().getMessage();
    SchemaProgress newest = describeSchema(sourceSchema).toBuilder().clearSchemaVersion().build();
    if (!Replicas.isAheadOfSchema(newest, replicaSchema)) {
      return Optional.empty();
    }
    boolean isCopying = page.queryCursor().hasCopyKey();
    ChangeResult.Builder prefix = page.result().toBuilder().clearCopiedRows().clearIsCaughtUp();
    if (isCopying) {
      prefix.getCursorBuilder().setCopyKey(page.queryCursor().getCopyKey());
    }
    var changes = new PackedChanges(page.result().getChanges());
    for (int offset = 0; changes.advance(); offset = changes.getEndOffset()) {
      SchemaProgress requirement = findRequirement(changes);
      if (Replicas.isAheadOfSchema(requirement, replicaSchema)) {
        prefix.setChanges(page.result().getChanges().substring(0, offset));
        prefix
            .getCursorBuilder()
            .setNextChangeKey(ChangeKeys.createKey(changes.getPosition(), changes.copyKey()));
        boolean mayInterleave =
            (!page.result().hasMayInterleave() || page.result().getMayInterleave())
                && (requirement.getRetentionVersion() > replicaSchema.getRetiredRulesCount()
                    || replacesFamily(requirement, sourceSchema, replicaSchema));
        boolean isCopyOfSource =
            sourceSchema.hasReplicaSource()
                && changes.getSourcePosition() == PackedChanges.NO_SOURCE_POSITION;
        return Optional.of(
            createBarrier(page, prefix, requirement, isCopying || isCopyOfSource || mayInterleave));
      }
    }
    return isCopying && page.result().getIsCaughtUp()
        ? Optional.of(createBarrier(page, prefix, newest, /* skipsEarlierWrites= */ true))
        : Optional.empty();
  }

  /** Returns the progress of a range that has applied all changes before {@code schema}. */
  static SchemaProgress describeSchema(TableSchema schema) {
    return SchemaProgress.newBuilder()
        .setSchemaVersion(schema.getVersion())
        .setRetentionVersion(schema.getRetiredRulesCount())
        .setFamilyId(schema.getLastFamilyId())
        .build();
  }

  /** Returns whether {@code requirement} needs a new family with the name of one of the replica. */
  private static boolean replacesFamily(
      SchemaProgress requirement, TableSchema sourceSchema, TableSchema replicaSchema) {
    return sourceSchema.getFamiliesList().stream()
        .filter(
            added ->
                added.getFamilyId() > replicaSchema.getLastFamilyId()
                    && added.getFamilyId() <= requirement.getFamilyId())
        .anyMatch(
            added ->
                replicaSchema.getFamiliesList().stream()
                    .anyMatch(own -> own.getName().equals(added.getName())));
  }

  private static SchemaBarrier createBarrier(
      ChangeStreamPage page,
      ChangeResult.Builder prefix,
      SchemaProgress requirement,
      boolean skipsEarlierWrites) {
    return new SchemaBarrier(
        new ChangeStreamPage(page.queryCursor(), prefix.build(), page.schema(), page.wasAlone()),
        requirement,
        skipsEarlierWrites);
  }

  private static SchemaProgress findRequirement(PackedChanges change) {
    SchemaProgress.Builder requirement = SchemaProgress.newBuilder();
    if (!change.isRangeDelete()) {
      var mutation = new MutationCursor();
      for (change.resetMutationCursor(mutation); mutation.advance(); ) {
        switch (mutation.getType()) {
          case RETENTION_VERSION -> requirement.setRetentionVersion(mutation.getRetentionVersion());
          case SET_CELL, DELETE_COLUMN, DELETE_FAMILY ->
              requirement.setFamilyId(Math.max(requirement.getFamilyId(), mutation.getFamilyId()));
          case DELETE_ROW -> {}
        }
      }
    }
    return requirement.build();
  }
}
