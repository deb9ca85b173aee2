package io.regionstore.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/**
 * Initializes the classes of a region server. The JVM compiles a method from the profiles of an
 * {@link AotCache} only once the classes that it uses are initialized, and discards compiled code
 * that meets an uninitialized one. Both would otherwise happen during the first failover.
 */
final class ClassInitializer {
  private static final String CLASS_SUFFIX = ".class";
  private static final Pattern ENTRY_NAME_PATTERN =
      Pattern.compile(
          "io/regionstore/(fileservice/client|log|metadata|protocol|region|regionserver|runtime|storage)/.*\\.class");

  private ClassInitializer() {}

  /** Requires that the class path is one jar, as it is with a cache. */
  static void initializeRegionServerClasses() {
    try (var jar = new JarFile(System.getProperty("java.class.path"))) {
      List<String> entryNames =
          jar.stream()
              .map(JarEntry::getName)
              .filter(ENTRY_NAME_PATTERN.asMatchPredicate())
              .toList();
      for (String name : entryNames) {
        Class.forName(name.substring(0, name.length() - CLASS_SUFFIX.length()).replace('/', '.'));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (ClassNotFoundException exception) {
      throw new IllegalStateException("the jar has been replaced", exception);
    }
  }
}
