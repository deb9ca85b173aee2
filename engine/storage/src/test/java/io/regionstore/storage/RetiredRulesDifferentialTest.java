package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import io.regionstore.storage.TestData.DeleteFamily;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.TestData.Mutation;
import io.regionstore.storage.row.Canonicalizer;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.DeltaMerger;
import io.regionstore.storage.row.Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares merges of seeded random rows with a reference that merges the whole row once for each
 * delta and each retired rule.
 */
class RetiredRulesDifferentialTest {
  private static final int SEED_COUNT = 2_000;
  private static final int FAMILY_COUNT = 3;
  private static final int QUALIFIER_COUNT = 3;
  private static final long NOW_MICROS = 100;

  private record Write(int retentionVersion, List<Mutation> mutations) {
    Slice toDelta() {
      return new Canonicalizer().canonicalize(Slice.wrap(TestData.packMutations(mutations)));
    }

    Slice toStoredRow() {
      Slice delta = toDelta();
      var output = new ByteWriter(0);
      if (retentionVersion > 0) {
        PackedMutations.writeRetentionVersion(output, retentionVersion, delta.getLength());
      }

      output.writeBytes(delta.toByteArray(), 0, delta.getLength());
      return Slice.wrap(output);
    }
  }

  private final Random random = new Random();
  private final DeltaMerger merger = new DeltaMerger();
  private int valueCount;

  @Test
  void readMatchesReference() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      random.setSeed(seed);
      TableSchema schema = createSchema();
      // The versions are out of order, and some are newer than the schema.
      List<Write> writes = createWrites(schema.getRetiredRulesCount() + random.nextInt(3), 2);
      CellSelection selection = createSelection();

      assertThat(readCells(toStoredRows(writes), schema, selection))
          .as("seed=%d", seed)
          .isEqualTo(readReference(writes, schema, selection));
    }
  }

  @Test
  void mergeOfAdjacentSourcesKeepsVisibleCellsAndErasesDeletedValues() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      random.setSeed(seed);
      TableSchema schema = createSchema();
      List<Write> writes = createWrites(schema.getRetiredRulesCount(), 0);
      List<Slice> storedRows = toStoredRows(writes);
      int startIndex = random.nextInt(writes.size());
      int endIndex = random.nextInt(startIndex, writes.size()) + 1;
      List<Slice> inputs = storedRows.subList(startIndex, endIndex);
      Slice mergedRow =
          loadRow(inputs).mergeToDelta(CellFilter.forRewrite(withoutPresentRules(schema), 0));
      inputs.clear();
      inputs.add(mergedRow);

      assertThat(readCells(storedRows, schema, CellSelection.getDefaultInstance()))
          .as("seed=%d", seed)
          .isEqualTo(readReference(writes, schema, CellSelection.getDefaultInstance()));
      assertThat(listDeletedValues(writes.subList(startIndex, endIndex)))
          .as("seed=%d", seed)
          .noneMatch(new String(mergedRow.toByteArray(), StandardCharsets.ISO_8859_1)::contains);
    }
  }

  @Test
  void compactionMatchesReference() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      random.setSeed(seed);
      TableSchema.Builder schema = withoutPresentRules(createSchema()).toBuilder();

      List<Write> writes = createWrites(schema.getRetiredRulesCount(), 0);
      var compactedRow = new ByteWriter(0);
      loadRow(toStoredRows(writes))
          .writeOldestDelta(compactedRow, CellFilter.forRewrite(schema.build(), NOW_MICROS));

      CellSelection selection = CellSelection.getDefaultInstance();
      assertThat(readCells(List.of(Slice.wrap(compactedRow)), schema.build(), selection))
          .as("seed=%d", seed)
          .isEqualTo(readReference(writes, schema.build(), selection));
    }
  }

  private List<Cell> readCells(
      List<Slice> storedRows, TableSchema schema, CellSelection selection) {
    CellFilter filter = CellFilter.forRead(schema, NOW_MICROS, selection);
    return TestData.unpackCells(
        loadRow(storedRows).readCells(new ByteWriter(0), filter).toByteArray());
  }

  private List<Cell> readReference(
      List<Write> writes, TableSchema schema, CellSelection selection) {
    var cells = new Slice();
    // A row delete also hides the retention versions of earlier writes.
    int writeIndex = writes.size() - 1;
    while (writeIndex > 0 && !writes.get(writeIndex).mutations().contains(new DeleteRow())) {
      writeIndex--;
    }

    for (int version = 0; version <= schema.getRetiredRulesCount(); version++) {
      boolean isCurrent = version == schema.getRetiredRulesCount();
      while (writeIndex < writes.size()
          && (isCurrent || writes.get(writeIndex).retentionVersion() <= version)) {
        cells =
            mergeCells(
                List.of(cells, writes.get(writeIndex++).toDelta()),
                RetiredRules.getDefaultInstance());
      }

      if (!isCurrent) {
        cells = mergeCells(List.of(cells), schema.getRetiredRules(version));
      }
    }

    return readCells(List.of(cells), schema.toBuilder().clearRetiredRules().build(), selection);
  }

  private Slice mergeCells(List<Slice> deltas, RetiredRules rules) {
    var output = new ByteWriter(0);
    loadRow(deltas)
        .writeCells(output, CellFilter.forRewrite(rules.getRules(), rules.getRetiredAtMicros()));
    return Slice.wrap(output);
  }

  /** {@code storedRows} is ordered oldest first. */
  private DeltaMerger loadRow(List<Slice> storedRows) {
    merger.clear();
    storedRows.reversed().forEach(storedRow -> merger.addOlderValue(storedRow, null));
    return merger;
  }

  private List<String> listDeletedValues(List<Write> writes) {
    List<Mutation> mutations =
        writes.stream().flatMap(write -> write.mutations().stream()).toList();
    var values = new ArrayList<String>();
    for (Mutation mutation : mutations) {
      if (mutation instanceof Cell cell
          && mutations.subList(mutations.indexOf(cell), mutations.size()).stream()
              .anyMatch(laterMutation -> deletesCell(laterMutation, cell))) {
        values.add(cell.value());
      }
    }

    return values;
  }

  private static boolean deletesCell(Mutation mutation, Cell cell) {
    return switch (mutation) {
      case Cell _ -> false;
      case DeleteRow _ -> true;
      case DeleteFamily(int familyId) -> familyId == cell.familyId();
      case DeleteColumn(int familyId, String qualifier, long startMicros, long endMicros) ->
          familyId == cell.familyId()
              && qualifier.equals(cell.qualifier())
              && cell.timestampMicros() >= startMicros
              && cell.timestampMicros() < endMicros;
    };
  }

  private static List<Slice> toStoredRows(List<Write> writes) {
    return new ArrayList<>(writes.stream().map(Write::toStoredRow).toList());
  }

  /** The region layer resolves a partial delete under a version limit, and these writes do not. */
  private static TableSchema withoutPresentRules(TableSchema schema) {
    TableSchema.Builder result = schema.toBuilder();
    result.getFamiliesBuilderList().forEach(family -> family.setRetention(TestData.KEEP_ALL));
    return result.build();
  }

  private TableSchema createSchema() {
    TableSchema.Builder schema =
        TestData.createSchema(
            0, TestData.KEEP_ALL, TestData.createRandomRule(random, 1, 8), TestData.KEEP_ALL)
            .toBuilder();
    for (int count = random.nextInt(1, 40); count > 0; count--) {
      TableSchema.Builder rules =
          schema
              .addRetiredRulesBuilder()
              .setRetiredAtMicros(random.nextInt(30, 90))
              .getRulesBuilder();
      for (int familyId = 1; familyId <= FAMILY_COUNT; familyId++) {
        if (random.nextInt(2 * familyId) == 0) {
          rules
              .addFamiliesBuilder()
              .setFamilyId(familyId)
              .setRetention(TestData.createRandomRule(random, random.nextInt(3), 8));
        }
      }
    }

    return schema.build();
  }

  /** Returns writes, oldest first, whose versions ascend but for a lag of up to {@code maxLag}. */
  private List<Write> createWrites(int maxVersion, int maxLag) {
    return random
        .ints(random.nextInt(1, 40), 0, maxVersion + 1)
        .sorted()
        .mapToObj(
            version -> {
              var mutations = new ArrayList<Mutation>();
              for (int count = random.nextInt(1, 12); count > 0; count--) {
                mutations.add(createMutation());
              }

              return new Write(Math.max(0, version - random.nextInt(maxLag + 1)), mutations);
            })
        .toList();
  }

  private Mutation createMutation() {
    int familyId = random.nextInt(FAMILY_COUNT) + 1;
    String qualifier = "q".repeat(random.nextInt(QUALIFIER_COUNT));
    long timestampMicros = 4L * random.nextInt(25);
    int kind = random.nextInt(400);
    if (kind < 5) {
      return kind == 0 ? new DeleteRow() : new DeleteFamily(familyId);
    }

    if (kind < 80) {
      return new DeleteColumn(
          familyId,
          qualifier,
          kind < 20 ? 0 : timestampMicros,
          timestampMicros + random.nextInt(1, 30));
    }

    return new Cell(familyId, qualifier, timestampMicros, "<" + valueCount++ + ">");
  }

  private CellSelection createSelection() {
    CellSelection.Builder selection = CellSelection.newBuilder().setMaxVersions(random.nextInt(4));
    for (int count = random.nextInt(4); count > 0; count--) {
      var column = selection.addColumnsBuilder().setFamilyId(random.nextInt(FAMILY_COUNT) + 1);
      if (random.nextInt(3) > 0) {
        column.setQualifier(TestData.toByteString("q".repeat(random.nextInt(QUALIFIER_COUNT + 1))));
      }
    }

    return selection.build();
  }
}
