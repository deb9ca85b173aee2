package io.regionstore.launcher;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The JVM options that a local cluster shares with {@code bin/regionstore}, one per line. */
enum JvmOptionFile {
  COMMON("common"),
  THREAD_PRIORITY("thread-priority"),
  REGION_SERVER("region-server"),
  LEAN("lean"),
  SHENANDOAH("shenandoah"),
  G1("g1");

  private final String resourceName;

  JvmOptionFile(String baseName) {
    this.resourceName = "jvm/" + baseName + ".options";
  }

  List<String> readOptions() {
    try (InputStream input =
        requireNonNull(JvmOptionFile.class.getResourceAsStream(resourceName), resourceName)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
