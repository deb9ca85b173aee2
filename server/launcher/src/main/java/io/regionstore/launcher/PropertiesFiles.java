package io.regionstore.launcher;

import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads and writes UTF-8 properties files. */
final class PropertiesFiles {
  private PropertiesFiles() {}

  /** Returns the entries of {@code file}, without white space around the values. */
  static Map<String, String> readFile(Path file) {
    var properties = new Properties();
    try {
      // Some editors start a UTF-8 file with a byte order mark.
      properties.load(new StringReader(Files.readString(file).replaceFirst("^\\uFEFF", "")));
    } catch (IOException | IllegalArgumentException exception) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "cannot read %s: %s".formatted(file, exception), exception);
    }
    var entries = new TreeMap<String, String>();
    properties
        .stringPropertyNames()
        .forEach(key -> entries.put(key, properties.getProperty(key).strip()));
    return entries;
  }

  /** Replaces {@code file} atomically. A power loss leaves the old or the new content. */
  static void writeFile(Path file, String comment, Map<String, String> entries) throws IOException {
    var properties = new Properties();
    properties.putAll(entries);
    var text = new StringWriter();
    properties.store(text, comment);
    // A colon needs its escape only in a key, and no key has one.
    DurableFiles.replaceFile(
        file, text.toString().replace("\\:", ":").getBytes(StandardCharsets.UTF_8));
  }
}
