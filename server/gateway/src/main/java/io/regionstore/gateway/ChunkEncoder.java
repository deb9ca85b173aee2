package io.regionstore.gateway;

import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.protobuf.BytesValue;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.StringValue;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.Cell;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encodes rows as the cell chunks of {@code ReadRows}. A chunk omits the key, family and qualifier
 * that it shares with the one before it, and a long value spans several chunks.
 */
final class ChunkEncoder {
  /** Keeps every response below gRPC's default limit of 4 MiB. */
  private static final int MAX_FRAGMENT_BYTES = 1 << 20;

  /** A response of this size is serialized while its values are still in the processor's cache. */
  private static final int TARGET_RESPONSE_BYTES = 64 << 10;

  private final Consumer<ReadRowsResponse> responseConsumer;
  private ReadRowsResponse.Builder response = ReadRowsResponse.newBuilder();
  private int responseBytes;

  ChunkEncoder(Consumer<ReadRowsResponse> responseConsumer) {
    this.responseConsumer = responseConsumer;
  }

  /** {@code cells} is not empty. The responses share the arrays of the arguments. */
  void encodeRow(byte[] key, List<Cell> cells) {
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      CellChunk.Builder chunk = CellChunk.newBuilder().setTimestampMicros(cell.timestampMicros());
      if (index == 0) {
        chunk.setRowKey(UnsafeByteOperations.unsafeWrap(key));
      }
      if (index == 0 || !cell.family().equals(cells.get(index - 1).family())) {
        chunk.setFamilyName(StringValue.of(cell.family()));
      }
      if (chunk.hasFamilyName()
          || !Arrays.equals(cell.qualifier(), cells.get(index - 1).qualifier())) {
        chunk.setQualifier(BytesValue.of(UnsafeByteOperations.unsafeWrap(cell.qualifier())));
      }
      if (!cell.label().isEmpty()) {
        chunk.addLabels(cell.label());
      }
      encodeValue(chunk, cell.value(), index == cells.size() - 1);
    }
  }

  /** Emits the chunks that no response holds yet. */
  void flushResponse() {
    if (response.getChunksCount() > 0) {
      responseConsumer.accept(response.build());
      response = ReadRowsResponse.newBuilder();
      responseBytes = 0;
    }
  }

  private void encodeValue(CellChunk.Builder chunk, byte[] value, boolean isLastCell) {
    int offset = 0;
    for (; value.length - offset > MAX_FRAGMENT_BYTES; offset += MAX_FRAGMENT_BYTES) {
      chunk.setValue(UnsafeByteOperations.unsafeWrap(value, offset, MAX_FRAGMENT_BYTES));
      addChunk(chunk.setValueSize(value.length).build());
      chunk.clear();
    }
    chunk.setValue(UnsafeByteOperations.unsafeWrap(value, offset, value.length - offset));
    addChunk((isLastCell ? chunk.setCommitRow(true) : chunk).build());
  }

  private void addChunk(CellChunk chunk) {
    response.addChunks(chunk);
    responseBytes +=
        CodedOutputStream.computeMessageSize(ReadRowsResponse.CHUNKS_FIELD_NUMBER, chunk);
    if (responseBytes >= TARGET_RESPONSE_BYTES) {
      flushResponse();
    }
  }
}
