package io.regionstore.kafka;

import com.fasterxml.jackson.core.JsonStreamContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * The parts of a record's consumed JSON that can reach its row: those that are still at a mapped
 * path, and those that a transformation may have moved.
 *
 * @param paths the mapped dotted paths, which start with {@code $key} or {@code $value}
 * @param movedPaths see {@link TransformationConfig#listMovedPaths}
 * @param hasTransformation whether any field may be moved or dropped, or get another type
 * @param hasTypeConversion see {@link TransformationConfig#mayConvertType}
 */
record StoredPaths(
    List<String> paths,
    List<String> movedPaths,
    boolean hasTransformation,
    boolean hasTypeConversion) {
  /** With {@code schemas.enable}, the converter returns this member of the JSON. */
  private static final String PAYLOAD = ".payload";

  static StoredPaths fromFields(Stream<RecordField> fields, SinkConfig config) {
    return new StoredPaths(
        addPayloadPaths(
            fields
                .map(RecordField::name)
                .map(name -> name.startsWith("$") ? name : RecordField.VALUE + "." + name)),
        addPayloadPaths(
            config.listTransformations().stream().flatMap(TransformationConfig::listMovedPaths)),
        config.hasTransformation(),
        config.listTransformations().stream().anyMatch(TransformationConfig::mayConvertType));
  }

  private static List<String> addPayloadPaths(Stream<String> paths) {
    return paths
        .flatMap(path -> Stream.of(path, path.replaceFirst("^\\$\\w+", "$0" + PAYLOAD)))
        .toList();
  }

  /** Returns whether the record's key or a part of it is mapped. */
  boolean hasKeyPath() {
    return paths.stream().anyMatch(path -> path.startsWith(RecordField.KEY));
  }

  /** Returns whether the value at {@code position} in the part {@code root} may be stored. */
  boolean containsPosition(SinkRecord record, String root, JsonStreamContext position) {
    if (movedPaths.contains(root) || (!hasTransformation && paths.contains(root))) {
      return true;
    }
    var names = new ArrayDeque<String>();
    for (JsonStreamContext parent = position; parent != null; parent = parent.getParent()) {
      if (parent.inObject()) {
        names.addFirst(parent.getCurrentName());
      }
    }
    names.addFirst(root);
    return containsPath(record, root, String.join(".", names));
  }

  /** Returns whether the value at {@code path}, which starts with {@code root}, may be stored. */
  boolean containsPath(SinkRecord record, String root, String path) {
    return hasPrefixOf(movedPaths, path)
        || (hasPrefixOf(paths, path) && !(hasTransformation && isDropped(record, root, path)));
  }

  private static boolean hasPrefixOf(List<String> prefixes, String path) {
    return prefixes.stream().anyMatch(prefix -> (path + ".").startsWith(prefix + "."));
  }

  /** Returns whether the transformed {@code record} lacks the top-level field of {@code path}. */
  private static boolean isDropped(SinkRecord record, String root, String path) {
    SchemaAndValue parent = new RecordField(root).findValue(record);
    // A map with a schema may have keys that are not strings, which no path names.
    boolean hasFields =
        parent.value() instanceof Struct
            || (parent.value() instanceof Map && parent.schema() == null);
    return hasFields && !hasField(parent, root, path) && !hasField(parent, root + PAYLOAD, path);
  }

  /** Tries each prefix of {@code path} below {@code parentPath}, since a name may contain dots. */
  private static boolean hasField(SchemaAndValue parent, String parentPath, String path) {
    if (!path.startsWith(parentPath + ".")) {
      return false;
    }
    String names = path.substring(parentPath.length() + 1) + ".";
    for (int end = names.indexOf('.'); end >= 0; end = names.indexOf('.', end + 1)) {
      SchemaAndValue child = RecordField.findChild(parent, names.substring(0, end));
      if (child.schema() != null || child.value() != null) {
        return true;
      }
    }
    return false;
  }
}
