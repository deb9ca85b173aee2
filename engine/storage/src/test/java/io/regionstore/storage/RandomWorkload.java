package io.regionstore.storage;

import static io.regionstore.storage.TestData.limitAge;
import static io.regionstore.storage.TestData.limitVersions;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetentionRules;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import io.regionstore.storage.TestData.DeleteFamily;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.TestData.Mutation;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws keys, mutations and requests from small domains, so that they often collide. */
final class RandomWorkload {
  static final long TICK_MICROS = 20_000_000;

  private static final String KEY_ALPHABET = "\0ab\u00ff";
  private static final List<String> QUALIFIERS = List.of("", "a", "ab", "\u00ff");
  private static final List<RetentionRule> RULES =
      List.of(
          TestData.KEEP_ALL,
          limitVersions(1),
          limitVersions(3),
          limitAge(8 * TICK_MICROS),
          RetentionRule.newBuilder()
              .setAnyOf(combineRules(limitVersions(2), limitAge(10 * TICK_MICROS)))
              .build(),
          RetentionRule.newBuilder()
              .setAnyOf(
                  combineRules(
                      limitVersions(4),
                      RetentionRule.newBuilder()
                          .setAllOf(combineRules(limitVersions(1), limitAge(5 * TICK_MICROS)))
                          .build()))
              .build());

  final TableSchema schema;

  private final RandomGenerator random;
  private final boolean writesPlainRows;
  private final int maxKeyLength;
  private final String keyPrefix;
  private final int maxValueLength;

  /** With {@code writesPlainRows}, most writes are one cell, so scans copy rows without a merge. */
  RandomWorkload(RandomGenerator random, boolean writesPlainRows) {
    this.random = random;
    this.writesPlainRows = writesPlainRows;
    maxKeyLength = random.nextInt(1, 6);
    keyPrefix = random.nextInt(4) == 0 ? "p".repeat(random.nextInt(30)) : "";
    maxValueLength = random.nextInt(4) == 0 ? 1500 : 12;
    schema =
        TestData.createSchema(
            random.nextBoolean() ? 0 : keyPrefix.length() + random.nextInt(1, 3),
            Stream.generate(this::drawRule)
                .limit(random.nextInt(1, 4))
                .toArray(RetentionRule[]::new));
  }

  /** Returns whether the region layer resolves partial column deletes for {@code rule}. */
  static boolean hasVersionLimit(RetentionRule rule) {
    return rule.hasMaxVersions() || rule.hasAnyOf();
  }

  RetentionRule drawRule() {
    return drawElement(RULES);
  }

  String drawKey() {
    return (random.nextInt(20) == 0 ? "" : keyPrefix)
        + drawText(random.nextInt(1, maxKeyLength + 1));
  }

  List<Mutation> drawMutations(long nowMicros) {
    if (writesPlainRows && random.nextInt(30) > 0) {
      return List.of(new Cell(1, drawElement(QUALIFIERS), drawTimestamp(nowMicros), drawValue()));
    }
    int count = random.nextInt(10) == 0 ? random.nextInt(30) : random.nextInt(1, 4);
    return Stream.generate(() -> drawMutation(nowMicros)).limit(count).toList();
  }

  CellSelection drawSelection(long nowMicros) {
    var selection = CellSelection.newBuilder();
    if (random.nextBoolean()) {
      return selection.build();
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      ColumnSelector.Builder column = selection.addColumnsBuilder().setFamilyId(drawFamilyId());
      if (random.nextInt(3) > 0) {
        column.setQualifier(TestData.toByteString(drawElement(QUALIFIERS)));
      }
    }
    return selection
        .setStartTimestampMicros(random.nextInt(3) == 0 ? drawTimestamp(nowMicros) : 0)
        .setEndTimestampMicros(random.nextInt(3) == 0 ? drawTimestamp(nowMicros) : 0)
        .setMaxVersions(random.nextInt(3))
        .setIsKeysOnly(random.nextInt(4) == 0)
        .build();
  }

  ScanRequest.Builder drawScan(long nowMicros) {
    String start = random.nextInt(4) == 0 ? "" : drawKey();
    String end = random.nextInt(4) == 0 ? "" : drawKey();
    if (random.nextBoolean()) {
      String series =
          keyPrefix + drawText(Math.max(1, schema.getSeriesPrefixLength() - keyPrefix.length()));
      start = series + drawText(random.nextInt(2));
      end =
          random.nextBoolean()
              ? series + drawText(2)
              : series.substring(0, series.length() - 1)
                  + (series.endsWith("\u00ff")
                      ? "\u00ff\u00ff\u00ff"
                      : (char) (series.charAt(series.length() - 1) + 1));
    }
    return TestData.createScan(start, end, random.nextBoolean())
        .setMaxRowCount(random.nextBoolean() ? 0 : random.nextInt(1, 15))
        .setSelection(drawSelection(nowMicros));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Mutation drawMutation(long nowMicros) {
    int familyId = drawFamilyId();
    String qualifier = drawElement(QUALIFIERS);
    long timestampMicros = drawTimestamp(nowMicros);
    return switch (random.nextInt(30)) {
      case 0 -> new DeleteRow();
      case 1 -> new DeleteFamily(familyId);
      case 2 -> new DeleteColumn(familyId, qualifier, 0, PackedMutations.END_OF_TIME);
      case 3, 4, 5, 6 ->
          new DeleteColumn(
              familyId,
              qualifier,
              timestampMicros,
              timestampMicros + random.nextInt(5) * TICK_MICROS);
      default -> new Cell(familyId, qualifier, timestampMicros, drawValue());
    };
  }

  private String drawValue() {
    return random.nextInt(1000) + "v".repeat(random.nextInt(maxValueLength));
  }

  private long drawTimestamp(long nowMicros) {
    return nowMicros + random.nextInt(-10, 2) * TICK_MICROS;
  }

  int drawFamilyId() {
    return random.nextInt(schema.getFamiliesCount()) + 1;
  }

  private String drawText(int length) {
    var text = new StringBuilder();
    random
        .ints(length, 0, KEY_ALPHABET.length())
        .forEach(index -> text.append(KEY_ALPHABET.charAt(index)));
    return text.toString();
  }

  private static RetentionRules combineRules(RetentionRule... rules) {
    return RetentionRules.newBuilder().addAllRules(List.of(rules)).build();
  }
}
