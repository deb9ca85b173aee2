package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.HeartbeatRequest;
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

  @Test
  void sharesEqualRulesOfLargeHeartbeat() {
    TableSchema.Builder schema = TableSchema.newBuilder().setName("n".repeat(1 << 20));
    schema
        .addFamiliesBuilder()
        .getRetentionBuilder()
        .getAllOfBuilder()
        .addRulesBuilder()
        .setMaxVersions(3);
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder().addInitialSchemas(schema).setMinLookupMapVersion(7);
    request.getMapUpdateBuilder().addSchemas(schema).setOmitsLocations(true);
    ByteBuf buffer = Unpooled.buffer();
    ClusterMethods.HEARTBEAT.requestCodec().encode(request.build(), buffer);

    HeartbeatRequest decoded = ClusterMethods.HEARTBEAT.requestCodec().decode(buffer);

    assertThat(decoded.equals(request.build())).isTrue();
    assertThat(decoded.getInitialSchemas(0).getFamilies(0).getRetention())
        .isSameAs(decoded.getMapUpdate().getSchemas(0).getFamilies(0).getRetention());
  }
}
