package io.regionstore.storage.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import io.regionstore.storage.TestData.DeleteFamily;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.TestData.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Reordered mutations have the effect that they have when applied one at a time. */
class MutationOrderTest {
  private static final TableSchema SCHEMA =
      TestData.createSchema(0, TestData.limitVersions(2), TestData.KEEP_ALL);
  private static final int SEED_COUNT = 500;

  @Test
  void batchingByColumnKeepsTheEffect() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      byte[] row = applyOneAtATime(new byte[0], drawMutations(random, true));
      List<Mutation> mutations = drawMutations(random, true);

      assertThat(applyPacked(row, packMutations(mutations)))
          .as("seed=%d", seed)
          .isEqualTo(applyOneAtATime(row, mutations));
    }
  }

  @Test
  void sortingKeepsTheEffect() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      byte[] row = applyOneAtATime(new byte[0], drawMutations(random, true));
      List<Mutation> mutations = drawMutations(random, random.nextBoolean());
      byte[] packed = packMutations(mutations);
      byte[] sorted =
          ByteString.copyFrom(MutationSorter.sortMutations(packed, 0, packed.length)).toByteArray();

      assertThat(applyPacked(row, sorted))
          .as("seed=%d", seed)
          .isEqualTo(applyOneAtATime(row, mutations));
    }
  }

  @Test
  void rejectsAlternationThatMergesALargeColumnRepeatedly() {
    var mutations = new ArrayList<Mutation>(List.of(new Cell(1, "q", 9, "x".repeat(1 << 20))));
    for (int index = 0; index < 100; index++) {
      mutations.addAll(List.of(new Cell(1, "q", 1, ""), new DeleteColumn(1, "q", 1, 2)));
    }

    assertThatThrownBy(() -> applyPacked(new byte[0], packMutations(mutations)))
        .hasMessageContaining("alternating puts and deletes");
  }

  private static List<Mutation> drawMutations(Random random, boolean hasTimeRanges) {
    var mutations = new ArrayList<Mutation>();
    for (int index = random.nextInt(200); index > 0; index--) {
      int familyId = random.nextInt(1, 3);
      String qualifier = "q" + random.nextInt(4);
      int timestampMicros = random.nextInt(6);
      int percentile = random.nextInt(100);
      if (percentile < 3) {
        mutations.add(percentile == 0 ? new DeleteRow() : new DeleteFamily(familyId));
      } else if (percentile < 10) {
        mutations.add(new DeleteColumn(familyId, qualifier, 0, PackedMutations.END_OF_TIME));
      } else if (percentile < 35 && hasTimeRanges) {
        mutations.add(new DeleteColumn(familyId, qualifier, timestampMicros, timestampMicros + 2));
      } else {
        mutations.add(new Cell(familyId, qualifier, timestampMicros, "v" + index));
      }
    }
    return mutations;
  }

  private static byte[] applyOneAtATime(byte[] row, List<Mutation> mutations) {
    byte[] cells = row;
    for (Mutation mutation : mutations) {
      cells = applyPacked(cells, packMutations(List.of(mutation)));
    }
    return cells;
  }

  private static byte[] applyPacked(byte[] row, byte[] mutations) {
    return RowMerger.applyMutations(row, mutations, SCHEMA, EngineFixture.START_MICROS);
  }

  private static byte[] packMutations(List<Mutation> mutations) {
    return TestData.packMutations(mutations).toByteArray();
  }
}
