package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuleInternerTest {
  @Test
  void sharesEqualRulesOfDecodedRows() {
    TableSchema.Builder schema = TableSchema.newBuilder().setTableId(1);
    schema
        .addFamiliesBuilder()
        .getRetentionBuilder()
        .getAnyOfBuilder()
        .addRulesBuilder()
        .setMaxVersions(3);
    schema.addRetiredRulesBuilder().getRulesBuilder().addFamilies(schema.getFamilies(0));
    List<MetadataRow> rows =
        List.of(
            MetadataRows.of(TableRecord.newBuilder().setSchema(schema).build()),
            MetadataRows.of(SnapshotRecord.newBuilder().setSchema(schema).build()));
    ByteWriter entries =
        MetadataEntries.encodeChanges(rows.stream().map(RowChange::ofAddition).toList());
    var cursor = new RowEntryCursor();
    cursor.reset(entries.getArray(), 0, entries.getLength());

    List<MetadataRow> decoded =
        List.copyOf(MetadataEntries.decodeEdit(cursor).getRowsByKey().values());

    assertThat(decoded).isEqualTo(rows);
    TableSchema copy = decoded.getLast().getSnapshot().getSchema();
    assertThat(decoded.getFirst().getTable().getSchema().getFamilies(0).getRetention())
        .isSameAs(copy.getFamilies(0).getRetention())
        .isSameAs(copy.getRetiredRules(0).getRules().getFamilies(0).getRetention());
  }
}
