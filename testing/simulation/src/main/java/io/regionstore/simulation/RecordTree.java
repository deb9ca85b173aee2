package io.regionstore.simulation;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The state of the simulated coordination store, with the semantics of ZooKeeper's tree. */
final class RecordTree {
  private final NavigableMap<String, VersionedRecord> recordsByPath = new TreeMap<>();

  Optional<VersionedRecord> read(String path) {
    return Optional.ofNullable(recordsByPath.get(path))
        .map(stored -> new VersionedRecord(stored.value().clone(), stored.version()));
  }

  boolean create(String path, byte[] value) {
    for (int index = path.indexOf('/', 1); index > 0; index = path.indexOf('/', index + 1)) {
      recordsByPath.putIfAbsent(path.substring(0, index), new VersionedRecord(new byte[0], 0));
    }
    return recordsByPath.putIfAbsent(path, new VersionedRecord(value, 0)) == null;
  }

  boolean compareAndSet(String path, int expectedVersion, byte[] value) {
    VersionedRecord stored = recordsByPath.get(path);
    if (stored == null || stored.version() != expectedVersion) {
      return false;
    }
    recordsByPath.put(path, new VersionedRecord(value, expectedVersion + 1));
    return true;
  }

  boolean delete(String path, int expectedVersion) {
    VersionedRecord stored = recordsByPath.get(path);
    if (stored == null
        || (expectedVersion != CoordinationStore.ANY_VERSION
            && expectedVersion != stored.version())) {
      return false;
    }
    if (!listChildren(path).isEmpty()) {
      throw new IllegalStateException("path=%s has children and cannot be deleted".formatted(path));
    }
    recordsByPath.remove(path);
    return true;
  }

  Map<String, VersionedRecord> takeSnapshot() {
    return Map.copyOf(recordsByPath);
  }

  void restoreSnapshot(Map<String, VersionedRecord> snapshot) {
    recordsByPath.clear();
    recordsByPath.putAll(snapshot);
  }

  List<String> listChildren(String path) {
    String prefix = path.endsWith("/") ? path : path + "/";
    return recordsByPath.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .map(descendant -> descendant.substring(prefix.length()))
        .filter(name -> !name.contains("/"))
        .toList();
  }
}
