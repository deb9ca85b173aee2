package io.regionstore.region.request;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.TimestampExemptions;
import io.regionstore.protocol.TimestampUnit;
import io.regionstore.region.core.TimestampSource;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.RowMerger;
import java.util.function.LongSupplier;

/** The rules for the current mutation of a cursor, in a write or in a load file. */
final class MutationValidator {
  private final MutationCursor mutations;
  private final LongSupplier clusterTimeMicros;

  MutationValidator(MutationCursor mutations, LongSupplier clusterTimeMicros) {
    this.mutations = mutations;
    this.clusterTimeMicros = clusterTimeMicros;
  }

  /** Also decodes a timestamp that has one of the {@link TimestampExemptions}. */
  void validateMutation(TableSchema schema) {
    MutationType type = mutations.getType();
    if (type == MutationType.RETENTION_VERSION) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "a request must not have a retention version header");
    }
    if (type != MutationType.DELETE_ROW) {
      FamilySchema family = getFamily(schema, mutations.getFamilyId());
      if (schema.hasPendingSchemaChange()
          && schema.getPendingSchemaChange().getFamilyIdsList().contains(family.getFamilyId())) {
        throw new StoreException(
            ErrorCode.UNAVAILABLE, "family '" + family.getName() + "' is being dropped");
      }
    }
    if (type == MutationType.SET_CELL || type == MutationType.DELETE_COLUMN) {
      Limits.checkLength("qualifier", mutations.getQualifierLength(), Limits.MAX_QUALIFIER_BYTES);
    }
    long timestampMicros = mutations.getTimestampMicros();
    if (type == MutationType.SET_CELL) {
      if (TimestampExemptions.isExempt(timestampMicros)) {
        timestampMicros = TimestampExemptions.decodeTimestamp(timestampMicros);
        mutations.setTimestampMicros(timestampMicros);
      } else if (TimestampUnit.NANOSECONDS.isProbableUnitOf(timestampMicros)) {
        throw TimestampUnitCheck.createNanosecondsError(timestampMicros);
      }
      Limits.checkLength("value", mutations.getValueLength(), Limits.MAX_VALUE_BYTES);
      if (timestampMicros < PackedMutations.SERVER_TIMESTAMP
          || timestampMicros == PackedMutations.END_OF_TIME) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT, "timestamp=" + timestampMicros + " is out of range");
      }
      if (TimestampSource.getExcessMicros(schema, timestampMicros) > 0) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT,
            "table '%s' has millisecond granularity, and timestamp=%d is not a multiple of 1000"
                .formatted(schema.getName(), timestampMicros));
      }
      if (schema.hasPendingSchemaChange() && canExpireCell(schema, timestampMicros)) {
        Retention.checkNoPendingRelaxation(schema);
      }
      if (TimestampUnit.mayBeSecondsOrMilliseconds(timestampMicros)
          && RowMerger.isExpired(
              mutations.getFamilyId(), timestampMicros, schema, clusterTimeMicros.getAsLong())) {
        throw TimestampUnitCheck.createExpiryError(
            timestampMicros, getFamily(schema, mutations.getFamilyId()).getName());
      }
    } else if (type == MutationType.DELETE_COLUMN
        && (timestampMicros < 0 || timestampMicros > mutations.getEndTimestampMicros())) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the time range [%d, %d) of a delete is invalid"
              .formatted(timestampMicros, mutations.getEndTimestampMicros()));
    }
  }

  /** Returns whether the current put can expire an older version, or its own cell at once. */
  private boolean canExpireCell(TableSchema schema, long timestampMicros) {
    int familyId = mutations.getFamilyId();
    return hasVersionLimit(getFamily(schema, familyId).getRetention())
        || (timestampMicros != PackedMutations.SERVER_TIMESTAMP
            && RowMerger.isExpired(
                familyId, timestampMicros, schema, clusterTimeMicros.getAsLong()));
  }

  static boolean hasVersionLimit(RetentionRule rule) {
    return rule.hasMaxVersions()
        || rule.getAnyOf().getRulesList().stream().anyMatch(MutationValidator::hasVersionLimit)
        || rule.getAllOf().getRulesList().stream().anyMatch(MutationValidator::hasVersionLimit);
  }

  static FamilySchema getFamily(TableSchema schema, int familyId) {
    for (int index = 0; index < schema.getFamiliesCount(); index++) {
      if (schema.getFamilies(index).getFamilyId() == familyId) {
        return schema.getFamilies(index);
      }
    }
    throw new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "table '%s' has no family with familyId=%d".formatted(schema.getName(), familyId));
  }
}
