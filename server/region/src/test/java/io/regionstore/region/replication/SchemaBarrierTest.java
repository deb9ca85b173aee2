package io.regionstore.region.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import org.junit.jupiter.api.Test;

class SchemaBarrierTest {
  /** A server of release 0.4.0 omits {@code may_interleave}. */
  @Test
  void skipsEarlierWritesUnlessSourceExcludesInterleaving() {
    assertThat(findBarrier(ChangeResult.newBuilder()).skipsEarlierWrites()).isTrue();
    assertThat(findBarrier(ChangeResult.newBuilder().setMayInterleave(false)).skipsEarlierWrites())
        .isFalse();
  }

  @Test
  void skipsEarlierWritesOnlyAtFamilyThatReplacesAnother() {
    var mutations = new ByteWriter(0);
    PackedMutations.writeDeleteFamily(mutations, /* familyId= */ 2);
    ChangeResult.Builder result = ChangeResult.newBuilder().setMayInterleave(true);
    TableSchema replicaSchema = createSchema(1, "f");

    assertThat(
            findBarrier(result, mutations, createSchema(2, "f"), replicaSchema)
                .skipsEarlierWrites())
        .isTrue();
    assertThat(
            findBarrier(result, mutations, createSchema(2, "g"), replicaSchema)
                .skipsEarlierWrites())
        .isFalse();
  }

  private static TableSchema createSchema(int familyId, String familyName) {
    TableSchema.Builder schema = TableSchema.newBuilder().setLastFamilyId(familyId);
    schema.addFamiliesBuilder().setFamilyId(familyId).setName(familyName);
    return schema.build();
  }

  private static SchemaBarrier findBarrier(ChangeResult.Builder result) {
    var mutations = new ByteWriter(0);
    PackedMutations.writeRetentionVersion(mutations, /* retentionVersion= */ 1, /* length= */ 1);
    PackedMutations.writeDeleteRow(mutations);
    TableSchema sourceSchema =
        TableSchema.newBuilder().addRetiredRules(RetiredRules.getDefaultInstance()).build();
    return findBarrier(result, mutations, sourceSchema, TableSchema.getDefaultInstance());
  }

  private static SchemaBarrier findBarrier(
      ChangeResult.Builder result,
      ByteWriter mutations,
      TableSchema sourceSchema,
      TableSchema replicaSchema) {
    var changes = new ByteWriter(0);
    PackedChanges.writeRowHeader(changes, /* position= */ 1, PackedChanges.NO_SOURCE_POSITION);
    changes.writeField(new byte[] {'a'});
    changes.writeField(mutations.toByteArray());
    var page =
        new ChangeStreamPage(
            ChangeCursor.getDefaultInstance(),
            result.setChanges(ByteString.copyFrom(changes.toByteArray())).build(),
            new Schema(sourceSchema),
            /* wasAlone= */ true);
    return SchemaBarrier.findInPage(page, replicaSchema).orElseThrow();
  }
}
