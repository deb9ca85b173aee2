package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadChangeStreamRequest;
import com.google.bigtable.v2.ReadChangeStreamResponse;
import com.google.bigtable.v2.ReadChangeStreamResponse.CloseStream;
import com.google.bigtable.v2.ReadChangeStreamResponse.DataChange;
import com.google.bigtable.v2.ReadChangeStreamResponse.Heartbeat;
import com.google.bigtable.v2.StreamContinuationToken;
import com.google.bigtable.v2.StreamPartition;
import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeToken;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Converts between the messages of change streams and the classes of the Java client. */
final class ChangeStreamMessages {
  /** Bigtable has no mutation for a key range. No real family can have this name. */
  private static final String RANGE_DELETE_FAMILY = "#delete-range";

  /** Google's clients require one. */
  private static final String CLUSTER_ID = "regionstore";

  private static final long MICROS_PER_SECOND = 1_000_000;

  /** The end of the year 9999, after which no {@link Timestamp} is valid. */
  private static final long MAX_SECONDS = 253_402_300_799L;

  private ChangeStreamMessages() {}

  /** An absent partition is the whole table. */
  static KeyRange decodePartition(StreamPartition partition) {
    KeyRange range = RowSets.convertRange(partition.getRowRange());
    checkArgument(!range.isEmpty(), "the partition " + range + " is empty");
    return range;
  }

  static StreamPartition encodePartition(KeyRange range) {
    StreamPartition.Builder partition = StreamPartition.newBuilder();
    partition.getRowRangeBuilder().setStartKeyClosed(range.start()).setEndKeyOpen(range.end());
    return partition.build();
  }

  /** Joins the continuation tokens, whose partitions must tile that of {@code request}. */
  static ChangeToken decodeTokens(ReadChangeStreamRequest request) {
    KeyRange range = decodePartition(request.getPartition());
    var tokens = new ArrayList<ChangeToken>();
    for (StreamContinuationToken continuation : request.getContinuationTokens().getTokensList()) {
      KeyRange partition = decodePartition(continuation.getPartition());
      ChangeToken token = ChangeToken.parse(continuation.getToken());
      checkArgument(
          getRange(token).encloses(partition),
          "a token for the keys %s cannot resume the partition %s"
              .formatted(getRange(token), partition));
      tokens.add(token.withRange(partition.start().toByteArray(), partition.end().toByteArray()));
    }
    checkArgument(!tokens.isEmpty(), "continuation_tokens is empty");
    tokens.sort(Comparator.comparing(ChangeToken::getStartKey, Arrays::compareUnsigned));
    ChangeToken first = tokens.getFirst();
    var cursors = new ArrayList<ChangeCursor>();
    boolean isTiling = true;
    ByteString nextKey = range.start();
    for (ChangeToken token : tokens) {
      checkArgument(
          token.content.getTableId() == first.content.getTableId()
              && token.content.getStreamId() == first.content.getStreamId(),
          "the continuation tokens belong to different streams");
      isTiling &=
          getRange(token).start().equals(nextKey) && (cursors.isEmpty() || !nextKey.isEmpty());
      nextKey = getRange(token).end();
      cursors.addAll(token.content.getCursorsList());
    }
    checkArgument(
        isTiling && nextKey.equals(range.end()),
        "the partitions of the continuation tokens must cover " + range + " exactly");
    return new ChangeToken(
            first.content.toBuilder()
                .clearHistories()
                .addAllHistories(
                    tokens.stream()
                        .flatMap(token -> token.content.getHistoriesList().stream())
                        .distinct()
                        .toList())
                .build())
        .withCursors(cursors);
  }

  static long decodeTimeMicros(String fieldName, Timestamp time) {
    checkArgument(
        time.getSeconds() >= 0
            && time.getSeconds() <= MAX_SECONDS
            && time.getNanos() >= 0
            && time.getNanos() < 1_000_000_000,
        fieldName + " must be a valid time from 1970 to 9999");
    return time.getSeconds() * MICROS_PER_SECOND + time.getNanos() / 1000;
  }

  /** Returns the message without a token. {@code schema} is no older than {@code change}. */
  static DataChange.Builder encodeChange(Change change, TableSchema schema) {
    DataChange.Builder encoded =
        DataChange.newBuilder()
            .setType(DataChange.Type.USER)
            .setSourceClusterId(CLUSTER_ID)
            .setCommitTimestamp(encodeTime(change.position()));
    switch (change) {
      case Change.RowWrite write -> {
        encoded.setRowKey(UnsafeByteOperations.unsafeWrap(write.key()));
        write.mutations().forEach(mutation -> addMutation(encoded, mutation, schema));
      }
      case Change.RangeDelete delete -> {
        // Google's clients reject an empty key, and no row has one.
        encoded.setRowKey(
            delete.startKey().length == 0
                ? RowSets.LOWEST_KEY_RANGE.start()
                : UnsafeByteOperations.unsafeWrap(delete.startKey()));
        addChunk(encoded)
            .getDeleteFromColumnBuilder()
            .setFamilyName(RANGE_DELETE_FAMILY)
            .setColumnQualifier(UnsafeByteOperations.unsafeWrap(delete.endKey()));
      }
    }
    return encoded;
  }

  /** Returns {@code part} as a further message of its change. */
  static DataChange.Builder encodeContinuation(DataChange.Builder part) {
    return part.setType(DataChange.Type.CONTINUATION)
        .clearRowKey()
        .clearSourceClusterId()
        .clearCommitTimestamp();
  }

  /** {@code token} resumes after the change, which ends with {@code lastPart}. */
  static DataChange.Builder finishChange(DataChange.Builder lastPart, ChangeToken token) {
    return lastPart
        .setDone(true)
        .setToken(token.toString())
        .setEstimatedLowWatermark(encodeTime(token.getWatermark()));
  }

  static ReadChangeStreamResponse encodeHeartbeat(ChangeToken token) {
    return ReadChangeStreamResponse.newBuilder()
        .setHeartbeat(
            Heartbeat.newBuilder()
                .setContinuationToken(encodeToken(token))
                .setEstimatedLowWatermark(encodeTime(token.getWatermark())))
        .build();
  }

  static ReadChangeStreamResponse encodeEnd() {
    CloseStream.Builder close = CloseStream.newBuilder();
    close.getStatusBuilder().setCode(Status.Code.OK.value());
    return ReadChangeStreamResponse.newBuilder().setCloseStream(close).build();
  }

  /** Tells the caller to continue with one call for each cursor of {@code token}. */
  static ReadChangeStreamResponse encodeDivision(ChangeToken token) {
    CloseStream.Builder close = CloseStream.newBuilder();
    close
        .getStatusBuilder()
        .setCode(Status.Code.OUT_OF_RANGE.value())
        .setMessage("the partition has too many regions: read each of the new partitions");
    for (ChangeCursor cursor : token.content.getCursorsList()) {
      close
          .addContinuationTokens(encodeToken(token.withCursors(List.of(cursor))))
          .addNewPartitions(encodePartition(KeyRange.of(cursor)));
    }
    return ReadChangeStreamResponse.newBuilder().setCloseStream(close).build();
  }

  static KeyRange getRange(ChangeToken token) {
    return KeyRange.copyOf(token.getStartKey(), token.getEndKey());
  }

  private static void addMutation(
      DataChange.Builder encoded, Change.Mutation mutation, TableSchema schema) {
    switch (mutation) {
      case Change.SetCell(Cell cell) ->
          addChunk(encoded)
              .getSetCellBuilder()
              .setFamilyName(cell.family())
              .setColumnQualifier(UnsafeByteOperations.unsafeWrap(cell.qualifier()))
              .setTimestampMicros(cell.timestampMicros())
              .setValue(UnsafeByteOperations.unsafeWrap(cell.value()));
      // An end of 0 would be unbounded.
      case Change.DeleteColumn delete when delete.startMicros() == delete.endMicros() -> {}
      case Change.DeleteColumn delete ->
          addChunk(encoded)
              .getDeleteFromColumnBuilder()
              .setFamilyName(delete.family())
              .setColumnQualifier(UnsafeByteOperations.unsafeWrap(delete.qualifier()))
              .getTimeRangeBuilder()
              .setStartTimestampMicros(delete.startMicros())
              .setEndTimestampMicros(
                  delete.endMicros() == PackedMutations.END_OF_TIME ? 0 : delete.endMicros());
      case Change.DeleteFamily(String family) ->
          addChunk(encoded).getDeleteFromFamilyBuilder().setFamilyName(family);
      // Google's clients reject DeleteFromRow in a change.
      case Change.DeleteRow() ->
          schema
              .getFamiliesList()
              .forEach(
                  family ->
                      addChunk(encoded)
                          .getDeleteFromFamilyBuilder()
                          .setFamilyName(family.getName()));
    }
  }

  private static Mutation.Builder addChunk(DataChange.Builder encoded) {
    return encoded.addChunksBuilder().getMutationBuilder();
  }

  private static StreamContinuationToken encodeToken(ChangeToken token) {
    return StreamContinuationToken.newBuilder()
        .setPartition(encodePartition(getRange(token)))
        .setToken(token.toString())
        .build();
  }

  private static Timestamp encodeTime(long timeMicros) {
    return Timestamp.newBuilder()
        .setSeconds(Math.min(MAX_SECONDS, timeMicros / MICROS_PER_SECOND))
        .setNanos((int) (timeMicros % MICROS_PER_SECOND) * 1000)
        .build();
  }
}
