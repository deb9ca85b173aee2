package io.regionstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetentionRules;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Builds keys, schemas and mutations. Each character of a string represents one byte. */
public final class TestData {
  public static final RetentionRule KEEP_ALL = RetentionRule.getDefaultInstance();

  private TestData() {}

  /** A stored cell, or the mutation that sets it. */
  public record Cell(int familyId, String qualifier, long timestampMicros, String value)
      implements Mutation {}

  public record DeleteColumn(int familyId, String qualifier, long startMicros, long endMicros)
      implements Mutation {}

  public record DeleteFamily(int familyId) implements Mutation {}

  public record DeleteRow() implements Mutation {}

  public sealed interface Mutation {}

  public record Row(String key, List<Cell> cells) {}

  public static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  public static ByteString toByteString(String text) {
    return ByteString.copyFrom(text, ISO_8859_1);
  }

  public static String toText(ByteString bytes) {
    return bytes.toString(ISO_8859_1);
  }

  static KeyRange createRange(String start, String end) {
    return new KeyRange(toByteString(start), toByteString(end));
  }

  public static ScanRequest.Builder createScan(String start, String end, boolean isReverse) {
    return ScanRequest.newBuilder()
        .setStartKey(toByteString(start))
        .setEndKey(toByteString(end))
        .setIsReverse(isReverse);
  }

  public static RetentionRule limitVersions(int maxVersions) {
    return RetentionRule.newBuilder().setMaxVersions(maxVersions).build();
  }

  public static RetentionRule limitAge(long maxAgeMicros) {
    return RetentionRule.newBuilder().setMaxAgeMicros(maxAgeMicros).build();
  }

  /** Returns a rule whose version limits are below {@code versionBound}, and ages below 80. */
  static RetentionRule createRandomRule(Random random, int depth, int versionBound) {
    if (depth == 0) {
      return random.nextBoolean()
          ? limitVersions(random.nextInt(1, versionBound))
          : limitAge(random.nextInt(1, 80));
    }

    RetentionRules.Builder operands =
        RetentionRules.newBuilder()
            .addRules(createRandomRule(random, depth - 1, versionBound))
            .addRules(createRandomRule(random, random.nextInt(depth), versionBound));
    RetentionRule.Builder rule = RetentionRule.newBuilder();
    return (random.nextInt(3) == 0 ? rule.setAnyOf(operands) : rule.setAllOf(operands)).build();
  }

  /** Returns a schema whose families have the ids 1, 2 and so on. */
  public static TableSchema createSchema(int seriesPrefixLength, RetentionRule... rules) {
    var schema =
        TableSchema.newBuilder()
            .setTableId(1)
            .setSeriesPrefixLength(seriesPrefixLength)
            .setLastFamilyId(rules.length);
    for (RetentionRule rule : rules) {
      schema.addFamilies(
          FamilySchema.newBuilder().setFamilyId(schema.getFamiliesCount() + 1).setRetention(rule));
    }
    return schema.build();
  }

  public static ByteWriter packMutations(List<? extends Mutation> mutations) {
    var output = new ByteWriter(64);
    for (Mutation mutation : mutations) {
      switch (mutation) {
        case Cell(int familyId, String qualifier, long timestampMicros, String value) ->
            PackedMutations.writeSetCell(
                output, familyId, toBytes(qualifier), timestampMicros, toBytes(value));
        case DeleteColumn(int familyId, String qualifier, long startMicros, long endMicros) ->
            PackedMutations.writeDeleteColumn(
                output, familyId, toBytes(qualifier), startMicros, endMicros);
        case DeleteFamily(int familyId) -> PackedMutations.writeDeleteFamily(output, familyId);
        case DeleteRow() -> PackedMutations.writeDeleteRow(output);
      }
    }
    return output;
  }

  public static RowEntryCursor createEntry(
      String key,
      long clientId,
      long operationTimeNanos,
      String result,
      List<? extends Mutation> mutations) {
    return createEntry(key, clientId, operationTimeNanos, result, packMutations(mutations));
  }

  /** Packs {@code mutations} as the region layer logs them under {@code schema}. */
  static ByteWriter packMutations(List<? extends Mutation> mutations, TableSchema schema) {
    ByteWriter packed = packMutations(mutations);
    if (schema.getRetiredRulesCount() == 0 || mutations.isEmpty()) {
      return packed;
    }
    var output = new ByteWriter(0);
    PackedMutations.writeRetentionVersion(
        output, schema.getRetiredRulesCount(), packed.getLength());
    output.writeBytes(packed.getArray(), 0, packed.getLength());
    return output;
  }

  static RowEntryCursor createEntry(
      String key,
      long clientId,
      long operationTimeNanos,
      String result,
      ByteWriter packedMutations) {
    var output = new ByteWriter(64);
    RowEntryCursor.writeEntry(
        output, toBytes(key), clientId, operationTimeNanos, toBytes(result), packedMutations);
    var entry = new RowEntryCursor();
    entry.reset(output.getArray(), 0, output.getLength());
    entry.advance();
    return entry;
  }

  public static List<Cell> unpackCells(byte[] packedCells) {
    var cells = new ArrayList<Cell>();
    var cursor = new MutationCursor();
    cursor.reset(packedCells, 0, packedCells.length);
    while (cursor.advance()) {
      assertThat(cursor.getType()).isEqualTo(MutationType.SET_CELL);
      cells.add(
          new Cell(
              cursor.getFamilyId(),
              new String(cursor.copyQualifier(), ISO_8859_1),
              cursor.getTimestampMicros(),
              new String(cursor.copyValue(), ISO_8859_1)));
    }
    return cells;
  }

  public static List<Row> unpackRows(ScanResponse response) {
    var rows = new ArrayList<Row>();
    var reader = new ByteReader();
    reader.reset(response.getRows().toByteArray(), 0, response.getRows().size());
    var field = new Slice();
    while (reader.hasRemaining()) {
      field.readField(reader);
      String key = new String(field.toByteArray(), ISO_8859_1);
      field.readField(reader);
      rows.add(new Row(key, unpackCells(field.toByteArray())));
    }
    return rows;
  }
}
