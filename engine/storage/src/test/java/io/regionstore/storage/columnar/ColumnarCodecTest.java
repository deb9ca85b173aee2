package io.regionstore.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.storage.RowShape;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.Mutation;
import io.regionstore.storage.TestData.Row;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;

/** Fuzzes the codec without the writer's fallback. {@code -Dcolumnar.seeds=N} runs more seeds. */
final class ColumnarCodecTest {
  private static final int SEED_COUNT = Integer.getInteger("columnar.seeds", 400);

  private static final List<String> FRAGMENTS =
      List.of(
          ("0~00~007~-~--~+~-0~-0.0~0.10~.~..~.5~5.~1e5~1E-07~999999999999999999~9223372036854775808"
                  + "~0.00000000000000001~99999999~100000000~a~f~F~0x~1a2b~1A2B~dead0beef~0123456789abcdef"
                  + "~,~,,~ ~\"~:~\n~null~NaN~\0~\200~\377~\303~\200\0~\b~\022\002~\377\377\377\377\377\377\377\377\377\001")
              .split("~"));

  private static final List<Tokenizer> TOKENIZERS =
      List.of(
          Tokenizer.OPAQUE,
          new TextTokenizer(),
          new ProtobufTokenizer(),
          new WordTokenizer(8, false),
          new WordTokenizer(8, true),
          new WordTokenizer(4, false),
          new WordTokenizer(1, false));

  @Test
  void decodesEveryRangeOfIntegers() throws DataFormatException {
    for (int seed = 0; seed < 20 * SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      long[] values = generateIntegers(random, random.nextInt(1, 300), 3);
      var output = new BlockOutput();
      IntegerEncoder.writeSequence(output, values, values.length);
      IntegerSequence sequence = IntegerSequence.readSequence(openInput(output), values.length);
      int startIndex = random.nextInt(values.length + 1);
      int endIndex = random.nextInt(startIndex, values.length + 1);

      assertThat(sequence.decodeRange(0, values.length)).as("seed=%d", seed).isEqualTo(values);
      assertThat(sequence.decodeRange(startIndex, endIndex))
          .as("seed=%d", seed)
          .isEqualTo(Arrays.copyOfRange(values, startIndex, endIndex));
    }
  }

  @Test
  void restoresAnyValueWithEveryTokenizer() throws DataFormatException {
    int verifiedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      var fields = new ByteWriter(0);
      List<Row> rows = generateRows(random);
      for (Row row : rows) {
        String value =
            seed % 3 == 0 ? generateNumber(random, seed) : row.cells().getFirst().value();
        fields.writeField(TestData.toBytes(mutateText(random, value, seed % 4 * 25)));
      }
      fields.reserve(ColumnarBlock.PADDING_BYTES);
      for (Tokenizer tokenizer : TOKENIZERS) {
        var graph = new TokenGraph();
        graph.startBlock();
        var value = new Slice();
        for (int offset = 0; offset < fields.getLength(); offset = value.getEndOffset()) {
          value.readField(fields.getArray(), offset);
          graph.finishValue(
              tokenizer.splitValue(
                  graph, fields.getArray(), value.getOffset(), value.getEndOffset()));
        }
        if (!graph.isFull()) {
          assertThat(decodeFields(graph, fields, rows.size()))
              .as("seed=%d %s", seed, tokenizer)
              .isEqualTo(fields.toByteArray());
          verifiedCount++;
        }
      }
    }
    assertThat(verifiedCount).isGreaterThan(SEED_COUNT * (TOKENIZERS.size() - 1));
  }

  @Test
  void restoresAnyRangeOfRowsWithVersionsAndDeletes() throws DataFormatException {
    var encoder = new ColumnarEncoder();
    var payload = new ByteWriter(0);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      if (seed % 4 == 0) {
        encoder.resetModel();
      }
      var content = new ByteWriter(0);
      var offsets = new ArrayList<>(List.of(0));
      int mutationPercent = random.nextInt(3) * 10;
      for (Row row : generateRows(random)) {
        content.writeField(TestData.toBytes(mutateText(random, row.key(), mutationPercent)));
        content.writeField(generateDelta(random, row, mutationPercent));
        offsets.add(content.getLength());
      }
      assertThat(encoder.encodeBlock(content, payload)).isTrue();
      var block = new ColumnarBlock(Slice.wrap(payload), content.getLength(), ArrayScope.UNPOOLED);

      for (int endIndex = offsets.size() - 1; endIndex > 0; ) {
        int startIndex = random.nextInt(endIndex);
        byte[] target = new byte[block.getRowsCapacity(endIndex - startIndex)];
        int length = block.decodeRows(startIndex, endIndex, null, target)[endIndex - startIndex];
        assertThat(Arrays.copyOf(target, length))
            .as("seed=%d", seed)
            .isEqualTo(
                Arrays.copyOfRange(
                    content.getArray(), offsets.get(startIndex), offsets.get(endIndex)));
        endIndex = startIndex;
      }
    }
  }

  @Test
  void declinesRowsWithTooManyColumns() {
    var content = new ByteWriter(0);
    content.writeField(TestData.toBytes("key"));
    content.writeField(
        TestData.packMutations(
                IntStream.range(0, 2000)
                    .mapToObj(index -> new Cell(1, "q" + index, 1, "v"))
                    .toList())
            .toByteArray());

    assertThat(new ColumnarEncoder().encodeBlock(content, new ByteWriter(0))).isFalse();
  }

  private static byte[] decodeFields(TokenGraph graph, ByteWriter fields, int valueCount)
      throws DataFormatException {
    var output = new BlockOutput();
    output.writeUnsigned(0); // The edges of a column that every row has.
    output.writeUnsigned(0); // Its header's length.
    graph.writeTokens(output, fields.getArray());
    var column = new ColumnDecoder(openInput(output), 0, valueCount, valueCount);
    column.loadValues(0, valueCount);
    byte[] target = new byte[fields.getLength() + ColumnarBlock.PADDING_BYTES];
    int length = 0;
    for (int index = 0; index < valueCount; index++) {
      length = column.writeField(target, length);
    }
    return Arrays.copyOf(target, length);
  }

  private static BlockInput openInput(BlockOutput output) throws DataFormatException {
    var payload = new ByteWriter(0);
    output.writePayload(new AdaptiveCompressor(), payload);
    return new BlockInput(Slice.wrap(payload), ArrayScope.UNPOOLED);
  }

  /** Composes up to {@code depth} transformations, so that every nesting of encodings occurs. */
  private static long[] generateIntegers(SplittableRandom random, int count, int depth) {
    int shift = random.nextInt(Long.SIZE);
    if (depth == 0) {
      return random.longs(count).map(value -> value >> shift).toArray();
    }
    long[] values = generateIntegers(random, count, random.nextInt(depth));
    long operand = random.nextLong() >> shift;
    long[] outliers = {Long.MIN_VALUE, Long.MAX_VALUE, 0, operand};
    int transformation = random.nextInt(6);
    for (int index = 0; index < count; index++) {
      long previous = values[Math.max(0, index - 1)];
      values[index] =
          switch (transformation) {
            case 0 -> values[index] + previous;
            case 1 -> values[index] * operand;
            case 2 -> values[index] + operand;
            case 3 -> random.nextInt(8) == 0 ? values[index] : previous;
            case 4 -> index < 6 ? values[index] : values[random.nextInt(6)];
            default -> random.nextInt(60) == 0 ? outliers[random.nextInt(4)] : values[index];
          };
    }
    return values;
  }

  private static List<Row> generateRows(SplittableRandom random) {
    int rowsPerSeries = random.nextInt(1, 40);
    List<RowShape> shapes = List.of(RowShape.values());
    List<Row> rows = shapes.get(random.nextInt(shapes.size())).generateRows(2, rowsPerSeries);
    return rows.subList(random.nextInt(rows.size()), rows.size());
  }

  private static String generateNumber(SplittableRandom random, int seed) {
    var text = new StringBuilder();
    random
        .ints(random.nextInt(1, 2 + seed % 22), -5, 10)
        .forEach(digit -> text.append(Math.max(0, digit)));
    if (text.length() > 1 && random.nextInt(4) > 0) {
      text.insert(random.nextInt(1, text.length()), '.');
    }
    return (random.nextInt(3) == 0 ? "-" : "") + text;
  }

  private static String mutateText(SplittableRandom random, String original, int mutationPercent) {
    var text = new StringBuilder(original);
    while (random.nextInt(100) < mutationPercent) {
      int offset = random.nextInt(text.length() + 1);
      text.replace(
          offset,
          offset + random.nextInt(4),
          random.nextInt(8) == 0 ? "" : FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
    }
    return text.toString();
  }

  private static byte[] generateDelta(SplittableRandom random, Row row, int mutationPercent) {
    var mutations = new ArrayList<Mutation>();
    for (Cell cell : row.cells()) {
      mutations.add(
          new Cell(
              1,
              cell.qualifier(),
              cell.timestampMicros(),
              mutateText(random, cell.value(), mutationPercent)));
      while (random.nextInt(100) < mutationPercent) {
        mutations.add(
            switch (random.nextInt(5)) {
              case 0 -> new TestData.DeleteRow();
              case 1 -> new TestData.DeleteFamily(random.nextInt(1000));
              case 2 ->
                  new TestData.DeleteColumn(1, cell.qualifier(), random.nextLong(), Long.MAX_VALUE);
              case 3 -> new Cell(300, "", 0, "");
              default -> new Cell(1, cell.qualifier(), random.nextLong(), cell.value());
            });
      }
    }
    ByteWriter delta =
        TestData.packMutations(random.nextInt(300) < mutationPercent ? List.of() : mutations);
    if (random.nextInt(100) < mutationPercent) {
      // A cell whose value length is not in the shortest form.
      byte[] cell = {4, 1, 0, 0, 0, 0, 0, 0, 0, 0, 9, (byte) 0x81, 0, 'v'};
      PackedMutations.writeRetentionVersion(delta, random.nextInt(3), cell.length);
      delta.writeBytes(cell, 0, cell.length);
    }
    return delta.toByteArray();
  }
}
