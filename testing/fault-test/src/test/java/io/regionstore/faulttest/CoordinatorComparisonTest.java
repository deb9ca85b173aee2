package io.regionstore.faulttest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CoordinatorComparisonTest {
  private final CoordinatorComparison comparison = new CoordinatorComparison();

  @Test
  void requiresAllRecordsToBeEqualInOneSample() {
    assertThat(addSample(Map.of("/a", "1", "/b", "1"), Map.of("/a", "2", "/b", "1"))).isFalse();
    assertThat(addSample(Map.of("/a", "2", "/b", "1"), Map.of("/a", "2", "/b", "2"))).isFalse();
    assertThat(addSample(Map.of("/a", "2", "/c", "1"), Map.of("/a", "2"))).isFalse();
    assertThat(addSample(Map.of("/a", "2", "/c", "1"), Map.of("/a", "2", "/c", "1"))).isTrue();
  }

  @Test
  void reportsDivergedMissingAndExtraRecords() {
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(
              addSample(
                  Map.of("/equal", "1", "/diverged", "1", "/missing", "1"),
                  Map.of("/equal", "1", "/diverged", "2", "/extra", "1")))
          .isFalse();
    }

    assertThat(comparison.describeDifference())
        .contains("path_count=3", "[/diverged, /extra, /missing]");
  }

  @Test
  void requiresTheTreeOfEveryCoordinator() {
    Optional<Map<String, String>> tree = Optional.of(Map.of("/a", "1"));

    assertThat(comparison.addSample(List.of(tree, tree, Optional.empty()))).isFalse();
    assertThat(comparison.describeDifference()).isEqualTo("no attempt could read all of them");
  }

  private boolean addSample(Map<String, String> majorityTree, Map<String, String> minorityTree) {
    return comparison.addSample(
        List.of(Optional.of(majorityTree), Optional.of(majorityTree), Optional.of(minorityTree)));
  }
}
