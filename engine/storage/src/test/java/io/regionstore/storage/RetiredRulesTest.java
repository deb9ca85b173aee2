package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.storage.TestData.Cell;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Reads of rows that were written before many changes of a retention rule. */
class RetiredRulesTest {
  private final EngineFixture fixture =
      new EngineFixture(1, TestData.createSchema(0, TestData.KEEP_ALL), Map.of());
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);
  private final Random random = new Random(1);

  @Test
  void copiesARowOnceForAllLaterChanges() {
    var cell = new Cell(1, "q", 1, "v".repeat(100_000));
    region.writeRow("row", cell);
    for (int count = 1; count <= 2_000; count++) {
      fixture.changeRule(1, TestData.limitVersions(count));
    }

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    List<Cell> cells = region.readRow("row");

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(20 << 20);
    assertThat(cells).containsExactly(cell);
  }

  @Test
  void countsTheMergesOfEachRetentionVersionTowardAPage() {
    for (int count = 1; count <= 200; count++) {
      for (int index = 0; index < 20; index++) {
        region.writeRow("row-" + index, new Cell(1, "q" + count, 1, "v"));
      }

      fixture.changeRule(1, TestData.limitVersions(count));
    }

    assertThat(TestData.unpackRows(region.scanPage(ScanRequest.getDefaultInstance())).size())
        .isBetween(1, 2);
    assertThat(region.scanKeys()).hasSize(20);
  }

  @Test
  void expiresWhatTheRetiredRulesExpireInSequence() {
    for (int trial = 0; trial < 1_000; trial++) {
      var expectedCells = new ArrayList<Cell>();
      for (int ageMicros = 0; ageMicros < 60; ageMicros += random.nextInt(1, 6)) {
        expectedCells.add(new Cell(1, "q", fixture.nowMicros - ageMicros, "v"));
      }

      region.writeRow("row-" + trial, expectedCells.toArray(Cell[]::new));
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        RetentionRule rule = TestData.createRandomRule(random, 3, 25);
        fixture.changeRule(1, rule);
        fixture.nowMicros += random.nextInt(5);
        List<Cell> previousCells = List.copyOf(expectedCells);
        expectedCells.removeIf(cell -> isExpired(rule, previousCells.indexOf(cell), cell));
      }

      fixture.changeRule(1, TestData.KEEP_ALL);
      assertThat(region.readRow("row-" + trial)).isEqualTo(expectedCells);
    }
  }

  private boolean isExpired(RetentionRule rule, int versionIndex, Cell cell) {
    Predicate<RetentionRule> expiresCell = operand -> isExpired(operand, versionIndex, cell);
    return switch (rule.getRuleCase()) {
      case MAX_VERSIONS -> versionIndex >= rule.getMaxVersions();
      case MAX_AGE_MICROS -> fixture.nowMicros - cell.timestampMicros() > rule.getMaxAgeMicros();
      case ANY_OF -> rule.getAnyOf().getRulesList().stream().anyMatch(expiresCell);
      case ALL_OF -> rule.getAllOf().getRulesList().stream().allMatch(expiresCell);
      case RULE_NOT_SET -> false;
    };
  }
}
