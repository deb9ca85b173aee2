package io.regionstore.kafka;

import com.fasterxml.jackson.core.JsonStreamContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The parts of a record's consumed JSON that can reach its row.
 *
 * @param paths dotted paths that start with {@code $key} or {@code $value}
 * @param hasTransformation whether any field may be moved, or get another type
 */
record StoredPaths(List<String> paths, boolean hasTransformation) {
  /** With {@code schemas.enable}, the converter returns this member of the JSON. */
  private static final String PAYLOAD = ".payload";

  static StoredPaths fromFields(Stream<RecordField> fields, boolean hasTransformation) {
    return new StoredPaths(
        fields
            .map(RecordField::name)
            .map(name -> name.startsWith("$") ? name : RecordField.VALUE + "." + name)
            .flatMap(path -> Stream.of(path, path.replaceFirst("^\\$\\w+", "$0" + PAYLOAD)))
            .toList(),
        hasTransformation);
  }

  /** Returns whether the value at {@code position} in the part {@code root} may be stored. */
  boolean containsPosition(String root, JsonStreamContext position) {
    if (hasTransformation || paths.contains(root)) {
      return true;
    }
    var names = new ArrayDeque<String>();
    for (JsonStreamContext parent = position; parent != null; parent = parent.getParent()) {
      if (parent.inObject()) {
        names.addFirst(parent.getCurrentName());
      }
    }
    names.addFirst(root);
    return containsPath(String.join(".", names));
  }

  /** Returns whether the value at the dotted {@code path} may be stored. */
  boolean containsPath(String path) {
    return hasTransformation
        || paths.stream().anyMatch(storedPath -> (path + ".").startsWith(storedPath + "."));
  }
}
