package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.CheckAndMutate;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ModifyRule;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TimestampExemptions;
import io.regionstore.protocol.TimestampUnit;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.region.core.IncrementException;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes what a conditional or read-modify-write operation writes and returns. */
final class RowUpdates {
  static final Comparator<ColumnSelector> COLUMN_ORDER =
      Comparator.comparingInt(ColumnSelector::getFamilyId)
          .thenComparing(ColumnSelector::getQualifier, KeyRange.KEY_ORDER);

  /** The packed mutations to apply, and the result as {@link UpdateResponse} defines it. */
  record Effect(byte[] mutations, byte[] result) {}

  /** {@code value} is a rope, so an append does not copy it. */
  private record Cell(long timestampMicros, ByteString value) {}

  private RowUpdates() {}

  /**
   * Evaluates {@code request} on the row of {@code reader}. Throws {@code UNAVAILABLE} if a
   * correction of the clocks could change the effect, which would then overwrite live cells or
   * revive expired ones.
   */
  static Effect evaluate(
      UpdateRequest request, UpdateReader reader, LongSupplier assignTimestampMicros) {
    return switch (request.getUpdateCase()) {
      case CHECK_AND_MUTATE -> checkAndMutate(request.getCheckAndMutate(), reader);
      case READ_MODIFY_WRITE ->
          readModifyWrite(
              request.getReadModifyWrite().getRulesList(), reader, assignTimestampMicros);
      case UPDATE_NOT_SET ->
          throw new StoreException(ErrorCode.INVALID_ARGUMENT, "the update has no operation");
    };
  }

  private static Effect checkAndMutate(CheckAndMutate check, UpdateReader reader) {
    CellSelection selection = check.getSelection().toBuilder().clearIsKeysOnly().build();
    Predicate<MutationCursor> isMatch =
        cell ->
            !check.hasExpectedValue()
                || check
                    .getExpectedValue()
                    .equals(
                        UnsafeByteOperations.unsafeWrap(
                            cell.getArray(), cell.getValueOffset(), cell.getValueLength()));
    boolean isMatched = hasCell(reader.readVisibleCells(selection), isMatch);
    if (!isMatched && reader.hasCellAfterCorrection(selection, isMatch)) {
      throw reader.createHiddenCellError("the condition depends on");
    }
    reader.checkEffectAtLaterTime(
        selection, cells -> hasCell(cells, isMatch) == isMatched, "the condition depends on");
    byte[] chosen =
        (isMatched ? check.getMutationsIfTrue() : check.getMutationsIfFalse()).toByteArray();
    return new Effect(chosen, new byte[] {(byte) (isMatched ? 1 : 0)});
  }

  private static Effect readModifyWrite(
      List<ModifyRule> rules, UpdateReader reader, LongSupplier assignTimestampMicros) {
    if (rules.isEmpty()) {
      throw new StoreException(ErrorCode.INVALID_ARGUMENT, "the read-modify-write has no rule");
    }
    Limits.checkElementCount("rules in an update", rules.size());
    CellSelection.Builder selection = CellSelection.newBuilder().setMaxVersions(1);
    rules.forEach(
        rule -> selection.addColumns(selectColumn(rule.getFamilyId(), rule.getQualifier())));
    var newestCells = new TreeMap<ColumnSelector, Cell>(COLUMN_ORDER);
    byte[] visibleCells = reader.readVisibleCells(selection.build());
    for (MutationCursor cells = openCells(visibleCells); cells.advance(); ) {
      newestCells.put(
          selectColumn(cells.getFamilyId(), ByteString.copyFrom(cells.copyQualifier())),
          new Cell(
              cells.getTimestampMicros(),
              UnsafeByteOperations.unsafeWrap(
                  cells.getArray(), cells.getValueOffset(), cells.getValueLength())));
    }
    Predicate<MutationCursor> isHiddenByStep =
        cell ->
            !newestCells.containsKey(
                selectColumn(cell.getFamilyId(), ByteString.copyFrom(cell.copyQualifier())));
    if (!newestCells.keySet().containsAll(selection.getColumnsList())
        && reader.hasCellAfterCorrection(selection.build(), isHiddenByStep)) {
      throw reader.createHiddenCellError("the increment or append would overwrite");
    }
    reader.checkEffectAtLaterTime(
        selection.build(),
        cells -> Arrays.equals(cells, visibleCells),
        "the increment or append would continue");
    long timestampMicros = assignTimestampMicros.getAsLong();
    for (ModifyRule rule : rules) {
      newestCells.compute(
          selectColumn(rule.getFamilyId(), rule.getQualifier()),
          (column, cell) ->
              cell == null
                  ? new Cell(timestampMicros, applyRule(rule, null))
                  : new Cell(
                      Math.max(timestampMicros, cell.timestampMicros),
                      applyRule(rule, cell.value)));
    }
    var packedCells = new ArrayList<ByteString>();
    newestCells.forEach((column, cell) -> packedCells.add(packCell(column, cell)));
    byte[] result = ByteString.copyFrom(packedCells).toByteArray();
    byte[] mutations = result;
    // These timestamps are stored or assigned ones, so the caller cannot have a wrong unit.
    if (newestCells.values().stream()
        .anyMatch(cell -> TimestampUnit.NANOSECONDS.isProbableUnitOf(cell.timestampMicros))) {
      mutations = result.clone();
      TimestampExemptions.encodeCells(mutations, 0, mutations.length);
    }
    return new Effect(mutations, result);
  }

  /** Returns a rope, which shares the cell's value. */
  private static ByteString packCell(ColumnSelector column, Cell cell) {
    var header = new ByteWriter(32);
    PackedMutations.writeSetCellHeader(
        header,
        column.getFamilyId(),
        column.getQualifier().toByteArray(),
        cell.timestampMicros,
        cell.value.size());
    return header.toByteString().concat(cell.value);
  }

  private static ByteString applyRule(ModifyRule rule, @Nullable ByteString oldValue) {
    return switch (rule.getRuleCase()) {
      case APPEND_VALUE ->
          append(oldValue == null ? ByteString.EMPTY : oldValue, rule.getAppendValue());
      case INCREMENT_AMOUNT ->
          ByteString.copyFrom(
              increment(
                  oldValue == null ? new byte[Long.BYTES] : oldValue.toByteArray(),
                  rule.getIncrementAmount()));
      case RULE_NOT_SET ->
          throw new StoreException(
              ErrorCode.INVALID_ARGUMENT, "a rule is neither an append nor an increment");
    };
  }

  private static ByteString append(ByteString oldValue, ByteString suffix) {
    Limits.checkLength(
        "appended value", (long) oldValue.size() + suffix.size(), Limits.MAX_VALUE_BYTES);
    return oldValue.concat(suffix);
  }

  private static byte[] increment(byte[] oldValue, long amount) {
    if (oldValue.length != Long.BYTES) {
      throw new IncrementException(
          "cannot increment a value of %d bytes: a counter is an 8-byte big-endian integer"
              .formatted(oldValue.length),
          null);
    }
    long counter = ByteBuffer.wrap(oldValue).getLong();
    try {
      return ByteBuffer.allocate(Long.BYTES).putLong(Math.addExact(counter, amount)).array();
    } catch (ArithmeticException exception) {
      throw new IncrementException(
          "adding amount=%d to counter=%d overflows 64 bits".formatted(amount, counter), exception);
    }
  }

  static ColumnSelector selectColumn(int familyId, ByteString qualifier) {
    return ColumnSelector.newBuilder().setFamilyId(familyId).setQualifier(qualifier).build();
  }

  static boolean hasCell(byte[] packedCells, Predicate<MutationCursor> predicate) {
    for (MutationCursor cells = openCells(packedCells); cells.advance(); ) {
      if (predicate.test(cells)) {
        return true;
      }
    }
    return false;
  }

  static MutationCursor openCells(byte[] packedCells) {
    var cells = new MutationCursor();
    cells.reset(packedCells, 0, packedCells.length);
    return cells;
  }
}
