package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.bigtable.v2.SampleRowKeysResponse;
import com.google.bigtable.v2.TimestampRange;
import com.google.protobuf.ByteString;
import io.regionstore.client.Cell;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.RowUpdate;
import io.regionstore.protocol.PackedMutations;
import java.util.ArrayList;
import java.util.List;

/** Converts between the messages of the data service and the classes of the Java client. */
final class DataMessages {
  private static final int MAX_RULE_COUNT = 1_000;
  private static final int MAX_MUTATION_COUNT = 100_000;

  // Mutation.timestamp_origin and one of its values, which are newer than the generated classes.
  private static final int TIMESTAMP_ORIGIN_FIELD_NUMBER = 7;
  private static final long CLIENT_AUTO_GENERATED = 2;

  private DataMessages() {}

  static void checkMutationCount(long mutationCount, int minCount) {
    if (mutationCount < minCount || mutationCount > MAX_MUTATION_COUNT) {
      throw Statuses.createInvalidArgument(
          "the request has %d mutations, expected %d to %d"
              .formatted(mutationCount, minCount, MAX_MUTATION_COUNT));
    }
  }

  static RowMutation decodeMutations(ByteString key, List<Mutation> mutations) {
    checkMutationCount(mutations.size(), 0);
    RowMutation row = RowMutation.create(key.toByteArray());
    for (Mutation mutation : mutations) {
      switch (mutation.getMutationCase()) {
        case SET_CELL -> addCell(row, mutation);
        case DELETE_FROM_COLUMN -> addColumnDelete(row, mutation.getDeleteFromColumn());
        case DELETE_FROM_FAMILY -> row.deleteFamily(mutation.getDeleteFromFamily().getFamilyName());
        case DELETE_FROM_ROW -> row.deleteRow();
        case ADD_TO_CELL, MERGE_TO_CELL -> throw Statuses.createUnimplemented("an aggregate cell");
        case MUTATION_NOT_SET -> throw Statuses.createInvalidArgument("a mutation is empty");
      }
    }
    return row;
  }

  static RowUpdate decodeUpdate(ReadModifyWriteRowRequest request) {
    checkArgument(
        request.getRulesCount() <= MAX_RULE_COUNT,
        "the request has more than " + MAX_RULE_COUNT + " rules");
    RowUpdate update = RowUpdate.create(request.getRowKey().toByteArray());
    for (ReadModifyWriteRule rule : request.getRulesList()) {
      byte[] qualifier = rule.getColumnQualifier().toByteArray();
      update =
          switch (rule.getRuleCase()) {
            case APPEND_VALUE ->
                update.withAppend(
                    rule.getFamilyName(), qualifier, rule.getAppendValue().toByteArray());
            case INCREMENT_AMOUNT ->
                update.withIncrement(rule.getFamilyName(), qualifier, rule.getIncrementAmount());
            case RULE_NOT_SET -> throw Statuses.createInvalidArgument("a rule is empty");
          };
    }
    return update;
  }

  /** {@code row} has one cell per column. */
  static ReadModifyWriteRowResponse encodeUpdatedRow(Row row) {
    var response = ReadModifyWriteRowResponse.newBuilder();
    var encodedRow = response.getRowBuilder().setKey(ByteString.copyFrom(row.getKey()));
    Family.Builder family = null;
    for (Cell cell : row.getCells()) {
      if (family == null || !family.getName().equals(cell.family())) {
        family = encodedRow.addFamiliesBuilder().setName(cell.family());
      }
      Column.Builder column =
          family.addColumnsBuilder().setQualifier(ByteString.copyFrom(cell.qualifier()));
      column
          .addCellsBuilder()
          .setTimestampMicros(cell.timestampMicros())
          .setValue(ByteString.copyFrom(cell.value()));
    }
    return response.build();
  }

  /** Returns the end of each region, with the size of all regions up to it. */
  static List<SampleRowKeysResponse> encodeSamples(List<RegionInfo> regions) {
    var samples = new ArrayList<SampleRowKeysResponse>();
    long offsetBytes = 0;
    for (RegionInfo region : regions) {
      offsetBytes += region.sizeBytes();
      samples.add(
          SampleRowKeysResponse.newBuilder()
              .setRowKey(ByteString.copyFrom(region.endKey()))
              .setOffsetBytes(offsetBytes)
              .build());
    }
    return samples;
  }

  private static void addCell(RowMutation row, Mutation mutation) {
    Mutation.SetCell cell = mutation.getSetCell();
    byte[] qualifier = cell.getColumnQualifier().toByteArray();
    byte[] value = cell.getValue().toByteArray();
    if (cell.getTimestampMicros() == PackedMutations.SERVER_TIMESTAMP) {
      row.setCell(cell.getFamilyName(), qualifier, value);
    } else if (hasAutoGeneratedTimestamp(mutation)) {
      row.setCellWithRoundedTimestamp(
          cell.getFamilyName(), qualifier, cell.getTimestampMicros(), value);
    } else {
      row.setCell(cell.getFamilyName(), qualifier, cell.getTimestampMicros(), value);
    }
  }

  private static boolean hasAutoGeneratedTimestamp(Mutation mutation) {
    List<Long> origins =
        mutation.getUnknownFields().getField(TIMESTAMP_ORIGIN_FIELD_NUMBER).getVarintList();
    return !origins.isEmpty() && origins.getLast() == CLIENT_AUTO_GENERATED;
  }

  private static void addColumnDelete(RowMutation row, Mutation.DeleteFromColumn delete) {
    TimestampRange range = delete.getTimeRange();
    row.deleteColumn(
        delete.getFamilyName(),
        delete.getColumnQualifier().toByteArray(),
        range.getStartTimestampMicros(),
        range.getEndTimestampMicros() == 0
            ? PackedMutations.END_OF_TIME
            : range.getEndTimestampMicros());
  }
}
