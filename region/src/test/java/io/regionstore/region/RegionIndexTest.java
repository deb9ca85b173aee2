package io.regionstore.region;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RegionIndexTest {
  @Test
  void allocatesNoEntryForTableWithoutRegions() {
    var index = new RegionIndex();

    assertThat(index.getRanges(1).getValues()).isEmpty();
    assertThat(index.getRanges(2)).isSameAs(index.getRanges(1));
  }
}
