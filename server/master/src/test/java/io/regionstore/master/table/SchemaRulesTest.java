package io.regionstore.master.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.master.backup.RestoreRules;
import io.regionstore.master.clock.ClockMigration;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.FamilyChange;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaRulesTest {
  private static final FamilySchema FAMILY = FamilySchema.newBuilder().setName("f").build();
  private static final TableSchema REQUESTED =
      TableSchema.newBuilder().setName("t").addFamilies(FAMILY).build();

  @Test
  void restoresRuleHistoryAtSizeLimitAfterRevisionOfItsTimes() {
    RetiredRules rules =
        RetiredRules.newBuilder().setRetiredAtMicros(2).setMinRetiredAtMicros(1).build();
    int ruleCount = (256 << 10) / rules.getSerializedSize();
    RetiredRules revised = rules.toBuilder().setLaterJumpMicros(1).build();
    TableSchema.Builder schema =
        TableSchema.newBuilder()
            .setName("table")
            .setLastFamilyId(1)
            .addFamilies(FamilySchema.newBuilder().setFamilyId(1).setName("family"))
            .addAllRetiredRules(Collections.nCopies(ruleCount, revised));

    RestoreRules.checkSchema(
        ClockMigration.finalizeRuleChanges(schema.build(), /* jumpMicros= */ 0, Long.MAX_VALUE));

    assertThatThrownBy(
            () ->
                RestoreRules.checkSchema(
                    schema
                        .clearRetiredRules()
                        .addAllRetiredRules(Collections.nCopies(ruleCount + 1, rules))
                        .build()))
        .hasMessageContaining("former retention rules");
  }

  @Test
  void appliesDefaultRegionSizeAndNeverReusesFamilyId() {
    TableSchema created = SchemaRules.createSchema(REQUESTED, 4);
    assertThat(created.getMaxRegionSizeBytes()).isEqualTo(10L << 30);
    TableSchema altered =
        SchemaRules.alterSchema(
            created,
            AlterTableRequest.newBuilder()
                .addFamilyChanges(FamilyChange.newBuilder().setDrop("f"))
                .addFamilyChanges(FamilyChange.newBuilder().setAdd(FAMILY))
                .build(),
            () -> ClusterTimes.createWithoutSteps(1));
    assertThat(altered.getRetiredRulesList()).isEmpty();
    assertThat(altered.getVersion()).isEqualTo(2);
    assertThat(altered.getFamiliesList()).extracting(FamilySchema::getFamilyId).containsExactly(2);
  }

  @Test
  void retiresARuleOnlyIfItChanges() {
    FamilySchema limited =
        FAMILY.toBuilder().setRetention(RetentionRule.newBuilder().setMaxVersions(1)).build();
    AlterTableRequest request =
        AlterTableRequest.newBuilder()
            .addFamilyChanges(FamilyChange.newBuilder().setUpdate(limited))
            .build();

    TableSchema changed =
        SchemaRules.alterSchema(
            SchemaRules.createSchema(REQUESTED, 4),
            request,
            () -> ClusterTimes.createWithoutSteps(10));
    TableSchema unchanged =
        SchemaRules.alterSchema(changed, request, () -> ClusterTimes.createWithoutSteps(20));

    assertThat(unchanged.getRetiredRulesList())
        .extracting(RetiredRules::getRetiredAtMicros)
        .containsExactly(10L);
    assertThat(unchanged.getRetiredRules(0).getRules().getFamiliesList())
        .containsExactly(FamilySchema.newBuilder().setFamilyId(1).build());
  }

  @Test
  void namesTheCauseOfAnInvalidSchema() {
    assertInvalid(REQUESTED.toBuilder().setName("a b"), "invalid table name 'a b'");
    assertInvalid(REQUESTED.toBuilder().setName("regionstore.metadata"), "reserved");
    assertInvalid(REQUESTED.toBuilder().addFamilies(FAMILY), "already has a column family 'f'");
    assertInvalid(
        REQUESTED.toBuilder().addFamilies(FAMILY.toBuilder().setName("a:b")),
        "invalid column family name");
    assertInvalid(REQUESTED.toBuilder().setMaxRegionSizeBytes(10), "must be at least 1024");
    assertInvalid(
        REQUESTED.toBuilder()
            .setFamilies(
                0, FAMILY.toBuilder().setRetention(RetentionRule.newBuilder().setMaxVersions(0))),
        "at least 1 version");
  }

  @Test
  void sortsSplitKeysAndRejectsEmptyOrRepeatedOnes() {
    ByteString low = ByteString.copyFromUtf8("a");
    ByteString high = ByteString.copyFrom(new byte[] {(byte) 0xff});
    assertThat(SchemaRules.divideKeySpace(List.of(high, low)))
        .containsExactly(
            new KeyRange(ByteString.EMPTY, low),
            new KeyRange(low, high),
            new KeyRange(high, ByteString.EMPTY));
    assertThatThrownBy(() -> SchemaRules.divideKeySpace(List.of(low, low)))
        .hasMessageContaining("'a' occurs twice");
    assertThatThrownBy(() -> SchemaRules.divideKeySpace(List.of(ByteString.EMPTY)))
        .hasMessageContaining("empty");
  }

  private static void assertInvalid(TableSchema.Builder requested, String expectedText) {
    assertThatThrownBy(() -> SchemaRules.createSchema(requested.build(), 1))
        .hasMessageContaining(expectedText);
  }

  @Test
  void rejectsMoreSplitKeysThanAMasterCanServe() {
    List<ByteString> keys =
        IntStream.rangeClosed(0, 50_000)
            .mapToObj(index -> ByteString.copyFromUtf8("k" + index))
            .toList();
    assertThatThrownBy(() -> SchemaRules.divideKeySpace(keys)).hasMessageContaining("50001");
  }

  @Test
  void rejectsSplitKeysWhoseRegionsExceedOneMetadataWrite() {
    List<ByteString> keys =
        IntStream.range(0, 50_000)
            .mapToObj(index -> ByteString.copyFromUtf8("k".repeat(323) + (1_000_000 + index)))
            .toList();
    assertThatThrownBy(() -> SchemaRules.divideKeySpace(keys))
        .hasMessageContaining("list of split keys");
  }
}
