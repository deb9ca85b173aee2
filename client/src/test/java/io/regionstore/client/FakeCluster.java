package io.regionstore.client;

import com.google.protobuf.ByteString;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The shared state of some {@link FakeServer}s: one table, whose rows keep every cell in the order
 * of arrival, so that a lost, repeated or reordered write shows.
 */
public final class FakeCluster {
  record Region(KeyRange range, long epoch, FakeServer owner) {}

  public record DeduplicationRecord(long clientId, long timeNanos) {}

  static final String TABLE_NAME = "vehicles";
  static final long START_TIME_MICROS = 1_000_000_000_000_000L;

  final Simulation simulation;
  public final List<FakeServer> servers = new ArrayList<>();
  final List<Region> regions = new ArrayList<>();
  final NavigableMap<ByteString, ByteString> cellsByKey = new TreeMap<>(KeyRange.KEY_ORDER);
  public final Map<DeduplicationRecord, ByteString> resultsByDeduplicationRecord =
      new LinkedHashMap<>();
  TableSchema schema = TableSchema.newBuilder().setTableId(1).setName(TABLE_NAME).build();
  String masterAddress = "";
  long clusterId;
  long discardedTimeNanos;
  int lookupCount;
  int repeatedOperationCount;

  FakeCluster(Simulation simulation, int serverCount) {
    this.simulation = simulation;
    for (int index = 0; index < serverCount; index++) {
      servers.add(new FakeServer(this, startProcess("server" + index)));
    }
    regions.add(new Region(KeyRange.ALL, 1, servers.get(0)));
    addFamily("f");
  }

  SimulatedProcess startProcess(String name) {
    return simulation.startProcess(name, new Address(name, 1), new Settings(Map.of()));
  }

  /** Replaces the servers, which have been killed, by new processes with the same regions. */
  void restartServers() {
    for (int index = 0; index < servers.size(); index++) {
      var successor = new FakeServer(this, startProcess("server" + index));
      FakeServer predecessor = servers.set(index, successor);
      regions.replaceAll(
          region ->
              region.owner.equals(predecessor)
                  ? new Region(region.range, region.epoch + 1, successor)
                  : region);
    }
  }

  long getUptimeMicros() {
    return START_TIME_MICROS + simulation.getNowNanos() / 1000;
  }

  void addFamily(String name) {
    var family = FamilySchema.newBuilder().setName(name).setFamilyId(schema.getFamiliesCount() + 1);
    schema = schema.toBuilder().setVersion(schema.getVersion() + 1).addFamilies(family).build();
  }

  void recreateTable() {
    schema = schema.toBuilder().setTableId(schema.getTableId() + 1).build();
    cellsByKey.clear();
    resultsByDeduplicationRecord.clear();
    regions.clear();
    regions.add(new Region(KeyRange.ALL, 1, servers.get(1)));
  }

  void splitRegion(String key) {
    ByteString splitKey = ByteString.copyFromUtf8(key);
    int index = findRegionIndex(regions, splitKey, false);
    Region parent = regions.get(index);
    if (!parent.range.start().equals(splitKey)) {
      long epoch = parent.epoch + 1;
      regions.set(
          index, new Region(new KeyRange(splitKey, parent.range.end()), epoch, parent.owner));
      regions.add(
          index, new Region(new KeyRange(parent.range.start(), splitKey), epoch, parent.owner));
    }
  }

  void moveRegion(String key, int serverIndex) {
    int index = findRegionIndex(regions, ByteString.copyFromUtf8(key), false);
    Region region = regions.get(index);
    regions.set(index, new Region(region.range, region.epoch + 1, servers.get(serverIndex)));
  }

  Region findRegion(ByteString key, boolean isReverse) {
    return regions.get(findRegionIndex(regions, key, isReverse));
  }

  static int findRegionIndex(List<Region> regions, ByteString key, boolean isReverse) {
    if (isReverse && key.isEmpty()) {
      return regions.size() - 1;
    }
    int index = 0;
    while (!regions.get(index).range.contains(key)) {
      index++;
    }
    return isReverse && regions.get(index).range.start().equals(key) ? index - 1 : index;
  }

  RegionLocation encodeLocation(Region region) {
    return RegionLocation.newBuilder()
        .setTableId(schema.getTableId())
        .setStartKey(region.range.start())
        .setEndKey(region.range.end())
        .setEpoch(region.epoch)
        .setAddress(region.owner.process.getAddress().toString())
        .build();
  }

  /**
   * Appends the cells that {@code operation} returns to a row, unless it has a deduplication
   * record.
   */
  ByteString applyOnce(
      DeduplicationRecord deduplicationRecord, ByteString key, Supplier<ByteString> operation) {
    if (resultsByDeduplicationRecord.containsKey(deduplicationRecord)) {
      repeatedOperationCount++;
    } else {
      resultsByDeduplicationRecord.put(deduplicationRecord, operation.get());
      cellsByKey.merge(
          key, resultsByDeduplicationRecord.get(deduplicationRecord), ByteString::concat);
    }
    return resultsByDeduplicationRecord.get(deduplicationRecord);
  }

  List<String> listValues(String key) {
    ByteString cells = cellsByKey.getOrDefault(ByteString.copyFromUtf8(key), ByteString.EMPTY);
    return new Schema(schema)
        .decodeRow(new byte[0], cells).getCells().stream().map(Cell::getValueAsString).toList();
  }
}
