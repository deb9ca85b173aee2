package io.regionstore.region.request;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.StorageSettings;
import io.regionstore.storage.row.Canonicalizer;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.stream.IntStream;

/**
 * Validates every row of a load file by the rules of a write, and converts the rows of one key
 * range to deltas. It uses no state of the host, so it runs in the background.
 */
final class LoadResolver {
  private final LoadFileContent file;
  private final TableSchema schema;
  private final long assignedTimestampMicros;
  private final long maxRowBytes;
  private final int[] familyIds;
  private final boolean hasSameFamilyIds;
  private final MutationCursor mutations = new MutationCursor();
  private final MutationValidator validator;
  private final Canonicalizer canonicalizer = new Canonicalizer();
  private final ByteWriter resolvedCells = new ByteWriter(0);

  /** Throws {@code INVALID_ARGUMENT} if {@code schema} lacks a family of {@code file}. */
  LoadResolver(
      LoadFileContent file,
      TableSchema schema,
      long nowMicros,
      long assignedTimestampMicros,
      long maxRowBytes) {
    this.file = file;
    this.schema = schema;
    this.assignedTimestampMicros = assignedTimestampMicros;
    this.maxRowBytes = maxRowBytes;
    familyIds = file.getFamilies().stream().mapToInt(this::getFamilyId).toArray();
    hasSameFamilyIds =
        IntStream.range(0, familyIds.length).allMatch(index -> familyIds[index] == index + 1);
    validator = new MutationValidator(mutations, () -> nowMicros);
  }

  /**
   * Returns the rows in {@code range}, as {@code StorageEngine#writeSortedRows} takes them. Throws
   * {@code INVALID_ARGUMENT} if any row of the file is invalid.
   */
  ByteWriter resolveRows(KeyRange range) {
    var output = new ByteWriter(range.equals(file.getRange()) ? file.getBytes().length : 0);
    KeyBounds fileBounds = KeyBounds.of(file.getRange());
    KeyBounds outputBounds = KeyBounds.of(range);
    var previousKey = new Slice();
    var key = new Slice();
    var cells = new Slice();
    for (ByteReader rows = file.openRows(); rows.hasRemaining(); ) {
      key.readField(rows);
      cells.readField(rows);
      Limits.checkKeyLength(key.getLength());
      try {
        if (key.compareTo(previousKey) <= 0 || !fileBounds.contains(key)) {
          throw createError("its key is out of order, or outside " + file.getRange());
        }
        Slice delta = resolveCells(cells);
        if (outputBounds.contains(key)) {
          key.writeField(output);
          writeDelta(delta, output);
        }
      } catch (StoreException failure) {
        throw new StoreException(
            failure.getCode(),
            "the load file has the invalid row '%s': %s"
                .formatted(ByteText.format(key.toByteArray()), failure.getMessage()));
      }
      previousKey.set(key.getArray(), key.getOffset(), key.getLength());
    }
    return output;
  }

  private Slice resolveCells(Slice cells) {
    Limits.checkLength("row", cells.getLength(), Limits.MAX_MUTATION_BYTES);
    if (cells.getLength() == 0) {
      throw createError("it has no cell");
    }
    resolvedCells.truncate(0);
    if (hasSameFamilyIds) {
      resolvedCells.writeBytes(cells.getArray(), cells.getOffset(), cells.getLength());
    } else {
      mutations.reset(cells.getArray(), cells.getOffset(), cells.getLength());
      while (mutations.advance()) {
        checkCell();
        PackedMutations.writeWithFamily(
            resolvedCells, mutations, familyIds[mutations.getFamilyId() - 1]);
      }
    }
    mutations.reset(resolvedCells.getArray(), 0, resolvedCells.getLength());
    while (mutations.advance()) {
      if (hasSameFamilyIds) {
        checkCell();
      }
      validator.validateMutation(schema);
      if (mutations.getTimestampMicros() == PackedMutations.SERVER_TIMESTAMP) {
        mutations.setTimestampMicros(assignedTimestampMicros);
      }
    }
    Slice delta = canonicalizer.canonicalize(Slice.wrap(resolvedCells));
    if (delta.getLength() > maxRowBytes) {
      throw createError(
          "it has %d bytes, and %s is %d"
              .formatted(delta.getLength(), StorageSettings.MAX_ROW_SIZE.key(), maxRowBytes));
    }
    return delta;
  }

  /** Checks the current mutation, which has a family id of the file. */
  private void checkCell() {
    if (mutations.getType() != MutationType.SET_CELL) {
      throw createError("it has a " + mutations.getType() + ", and a load only adds cells");
    }
    if (mutations.getFamilyId() < 1 || mutations.getFamilyId() > familyIds.length) {
      throw createError("the file lists no family for familyId=" + mutations.getFamilyId());
    }
  }

  /** Marks {@code delta} as later than the retention rules that were retired. */
  private void writeDelta(Slice delta, ByteWriter output) {
    if (schema.getRetiredRulesCount() == 0) {
      delta.writeField(output);
      return;
    }
    output.writeVarint(PackedMutations.RETENTION_VERSION_BYTES + delta.getLength());
    PackedMutations.writeRetentionVersion(output, schema.getRetiredRulesCount(), delta.getLength());
    output.writeBytes(delta.getArray(), delta.getOffset(), delta.getLength());
  }

  private int getFamilyId(String name) {
    return schema.getFamiliesList().stream()
        .filter(family -> family.getName().equals(name))
        .mapToInt(FamilySchema::getFamilyId)
        .findAny()
        .orElseThrow(
            () ->
                LoadFileContent.createError(
                    "has the family '%s', which table '%s' lacks"
                        .formatted(name, schema.getName())));
  }

  private static StoreException createError(String message) {
    return new StoreException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
