package io.regionstore.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;

/**
 * The directory that a path named when a process started. After a mount or a lazy unmount, the path
 * names another one. Calls block, and any thread may make them.
 */
public final class DirectoryIdentity {
  private final Path directory;
  private final Path markerPath;
  private final String markerAttributes;
  private final Object directoryKey;
  private final Path mountPoint;
  private final Map<String, Object> parentValues;
  private final Map<String, Object> markerValues;

  private DirectoryIdentity(Path directory, Path markerPath, String timeAttribute)
      throws IOException {
    this.directory = directory;
    this.markerPath = markerPath;
    this.markerAttributes = "unix:ino," + timeAttribute;
    this.directoryKey = readFileKey(directory);
    this.mountPoint = findMountPoint(directory);
    this.parentValues = readParentValues();
    this.markerValues = Files.readAttributes(markerPath, markerAttributes);
  }

  /**
   * The creation time of {@code directory} identifies a disk that was reattached with another
   * device number, if the file system records that time.
   */
  public static DirectoryIdentity readIdentity(Path directory) throws IOException {
    return new DirectoryIdentity(directory, directory, "creationTime");
  }

  /**
   * {@code markerFile}, which is never written, identifies a disk that was reattached with another
   * device number.
   */
  public static DirectoryIdentity readIdentity(Path directory, Path markerFile) throws IOException {
    return new DirectoryIdentity(directory, markerFile, "lastModifiedTime");
  }

  /**
   * Throws if the path names another directory, or none. Never throws {@link NoSuchFileException},
   * which callers take for the absence of their file. That is the cause if another disk has
   * replaced the directory at its mount point.
   */
  public void checkDirectory(String roleName) throws IOException {
    if (!isSameDirectory()) {
      throw new IOException(
          "%s is no longer the directory that the %s started on: mount that disk again, or restart the %s"
              .formatted(directory, roleName, roleName),
          isReplacedByOtherDisk() ? new NoSuchFileException(markerPath.toString()) : null);
    }
  }

  /**
   * Returns whether the path is below the same mount point as before, and has not changed just
   * because the directory was renamed. A directory that an unmount has uncovered has another mount
   * point.
   */
  private boolean isReplacedByOtherDisk() {
    try {
      Path ancestor = directory.toAbsolutePath();
      while (Files.notExists(ancestor)) {
        ancestor = requireNonNull(ancestor.getParent());
      }
      return findMountPoint(ancestor).equals(mountPoint)
          && (Files.exists(directory) || !readParentValues().equals(parentValues));
    } catch (IOException exception) {
      return false;
    }
  }

  /** Returns no values if the directory has no parent. */
  private Map<String, Object> readParentValues() throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    return parent == null || Files.notExists(parent)
        ? Map.of()
        : Files.readAttributes(parent, "unix:dev,ino,creationTime");
  }

  private static Path findMountPoint(Path directory) throws IOException {
    Path path = directory.toRealPath();
    Object device = Files.getAttribute(path, "unix:dev");
    for (Path parent = path.getParent();
        parent != null && Files.getAttribute(parent, "unix:dev").equals(device);
        parent = parent.getParent()) {
      path = parent;
    }
    return path;
  }

  /** Returns the device and inode numbers. */
  private static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private boolean isSameDirectory() throws IOException {
    try {
      return readFileKey(directory).equals(directoryKey)
          || Files.readAttributes(markerPath, markerAttributes).equals(markerValues);
    } catch (NoSuchFileException exception) {
      return false;
    }
  }
}
