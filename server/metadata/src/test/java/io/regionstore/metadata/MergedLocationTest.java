package io.regionstore.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.RegionLocation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergedLocationTest {
  @Test
  void replacesBothParentsInClusterMap() {
    RegionLocation merged = createLocation(4, "", "q");
    RegionLocation last = createLocation(3, "q", "");
    ClusterMap map = createMap(createLocation(1, "", "h"), createLocation(2, "h", "q"), last);
    assertThat(listLocations(map)).hasSize(3);

    map.applyUpdate(ClusterMapUpdate.newBuilder().addLocations(merged).build());

    assertThat(map.findLocation(1, ByteString.copyFromUtf8("k"), false)).isEqualTo(merged);
    assertThat(listLocations(map)).containsExactly(merged, last);
    assertThat(map.getDigest()).isEqualTo(createMap(merged, last).getDigest());
  }

  private static List<RegionLocation> listLocations(ClusterMap map) {
    return Stream.of("", "h", "q")
        .map(key -> map.findLocation(1, ByteString.copyFromUtf8(key), false))
        .distinct()
        .toList();
  }

  private static ClusterMap createMap(RegionLocation... locations) {
    var map = new ClusterMap();
    map.applyUpdate(ClusterMapUpdate.newBuilder().addAllLocations(List.of(locations)).build());
    return map;
  }

  private static RegionLocation createLocation(long regionId, String startKey, String endKey) {
    return RegionLocation.newBuilder()
        .setTableId(1)
        .setRegionId(regionId)
        .setStartKey(ByteString.copyFromUtf8(startKey))
        .setEndKey(ByteString.copyFromUtf8(endKey))
        .setAddress("server:1")
        .build();
  }
}
