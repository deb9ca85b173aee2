package io.regionstore.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lowers the priority of the optimizing compiler's threads, on Linux. The JVM's own option also
 * applies to the first-tier compiler, whose delay leaves busy threads in the interpreter. See
 * journal/decisions/warm-starts.md.
 */
final class CompilerPriority {
  private static final String NICE_VALUE_PROPERTY = "regionstore.optimizing-compiler-nice";
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

  private CompilerPriority() {}

  static void applyNiceValue() throws IOException {
    Integer niceValue = Integer.getInteger(NICE_VALUE_PROPERTY);
    if (niceValue == null || !Files.isDirectory(THREADS_DIRECTORY)) {
      return;
    }
    try (var threadDirectories = Files.newDirectoryStream(THREADS_DIRECTORY)) {
      for (Path threadDirectory : threadDirectories) {
        if (isOptimizingCompiler(threadDirectory)) {
          SystemCalls.setNiceValue(Integer.parseInt(threadDirectory.toFile().getName()), niceValue);
        }
      }
    }
  }

  private static boolean isOptimizingCompiler(Path threadDirectory) {
    try {
      return Files.readString(threadDirectory.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException threadHasExited) {
      return false;
    }
  }
}
