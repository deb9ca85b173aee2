package io.regionstore.runtime;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the paths that users give. {@link Path#of} alone takes {@code s3://bucket} for a directory
 * {@code s3:} under the working directory.
 */
public final class LocalPaths {
  /** One slash suffices, because {@link Path} collapses two, and {@code file:/a} is a URL. */
  private static final Pattern URL_START = Pattern.compile("\\s*([A-Za-z][A-Za-z0-9+.:-]+):/");

  private LocalPaths() {}

  /** Throws {@link IllegalArgumentException} if {@code text} is a URL or an invalid path. */
  public static Path parsePath(String text) {
    return Path.of(requireLocalPath(text));
  }

  /** Returns {@code text}, or throws {@link IllegalArgumentException} if it is a URL. */
  public static String requireLocalPath(String text) {
    Matcher url = URL_START.matcher(text);
    if (url.lookingAt()) {
      throw new IllegalArgumentException(
          "expected a local path, got a URL with the scheme '%1$s'. For a directory named '%1$s:', start the path with ./"
              .formatted(url.group(1)));
    }
    return text;
  }
}
