package io.regionstore.storage.columnar;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one column of consecutive blocks, and writes it in the format of {@link ColumnDecoder}.
 * It selects a {@link Tokenizer} by encoding a sample of the first block with each candidate.
 */
final class ColumnEncoder extends PathRecorder.Node<ColumnEncoder> {
  private static final int SAMPLE_VALUE_COUNT = 48;

  /** A later candidate takes more time, so it must save the size divided by this. */
  private static final int MIN_SAVING_DIVISOR = 16;

  private static final List<Tokenizer> TEXT_CANDIDATES =
      List.of(Tokenizer.OPAQUE, new TextTokenizer());
  private static final List<Tokenizer> BINARY_CANDIDATES =
      List.of(
          Tokenizer.OPAQUE,
          new WordTokenizer(Long.BYTES, /* isEndAligned= */ false),
          new WordTokenizer(Long.BYTES, /* isEndAligned= */ true),
          new WordTokenizer(Integer.BYTES, /* isEndAligned= */ false),
          new ProtobufTokenizer(),
          new TextTokenizer(),
          new WordTokenizer(Short.BYTES, /* isEndAligned= */ false),
          new WordTokenizer(Byte.BYTES, /* isEndAligned= */ false));

  private final byte[] header;
  private final LongList timestampOffsets = new LongList();

  /** The start and end offset of each value in the block. */
  private final LongList valueBounds = new LongList();

  private @Nullable Tokenizer tokenizer;
  private TokenGraph graph = new TokenGraph();

  ColumnEncoder(byte[] header) {
    this.header = header;
  }

  byte[] getHeader() {
    return header;
  }

  int getTokenCount() {
    return graph.getTokenCount();
  }

  void addValue(int offset, int endOffset) {
    valueBounds.addValue(offset);
    valueBounds.addValue(endOffset);
  }

  void addTimestampOffset(long offsetMicros) {
    timestampOffsets.addValue(offsetMicros);
  }

  void clearValues() {
    timestampOffsets.clear();
    valueBounds.clear();
  }

  void writeColumn(BlockOutput output, byte[] content) {
    output.writeUnsigned(header.length);
    output.writeBytes(header, 0, header.length);
    if (timestampOffsets.getCount() > 0) {
      IntegerEncoder.writeSequence(output, timestampOffsets);
    }
    int valueCount = valueBounds.getCount() / 2;
    if (tokenizer == null) {
      tokenizer = selectTokenizer(content, Math.min(valueCount, SAMPLE_VALUE_COUNT));
    }
    while (!splitValues(tokenizer, graph, content, valueCount)) {
      tokenizer = Tokenizer.OPAQUE;
      graph = new TokenGraph();
    }
    graph.writeTokens(output, content);
  }

  /** Also keeps the selected tokenizer's graph, which has learned the words that vary. */
  private Tokenizer selectTokenizer(byte[] content, int sampleCount) {
    Tokenizer bestTokenizer = Tokenizer.OPAQUE;
    int bestLength = Integer.MAX_VALUE;
    var output = new BlockOutput();
    var payload = new ByteWriter(0);
    for (Tokenizer candidate : isText(content, sampleCount) ? TEXT_CANDIDATES : BINARY_CANDIDATES) {
      var candidateGraph = new TokenGraph();
      if (!splitValues(candidate, candidateGraph, content, sampleCount)
          || (candidate instanceof TextTokenizer
              && !splitValues(candidate, candidateGraph, content, sampleCount))) {
        continue;
      }
      output.clear();
      candidateGraph.writeTokens(output, content);
      output.writePayload(new AdaptiveCompressor(), payload);
      if (payload.getLength() < bestLength - bestLength / MIN_SAVING_DIVISOR) {
        bestLength = payload.getLength();
        bestTokenizer = candidate;
        graph = candidateGraph;
      }
    }
    return bestTokenizer;
  }

  /** Returns false if the values have too many distinct tokens. */
  private boolean splitValues(
      Tokenizer splitter, TokenGraph target, byte[] content, int valueCount) {
    long[] bounds = valueBounds.getArray();
    target.startBlock();
    for (int index = 0; index < valueCount && !target.isFull(); index++) {
      target.finishValue(
          splitter.splitValue(
              target, content, (int) bounds[2 * index], (int) bounds[2 * index + 1]));
    }
    return !target.isFull();
  }

  /** Returns whether the sample has no control character other than white space. */
  private boolean isText(byte[] content, int sampleCount) {
    long[] bounds = valueBounds.getArray();
    for (int index = 0; index < sampleCount; index++) {
      for (int offset = (int) bounds[2 * index]; offset < (int) bounds[2 * index + 1]; offset++) {
        int character = content[offset] & 0xff;
        if (character < ' ' && (character < '\t' || character > '\r')) {
          return false;
        }
      }
    }
    return true;
  }
}
