package io.regionstore.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.Set;

/**
 * Blocking file operations whose effect survives a power loss. A sync of a file or directory does
 * not cover its name: that requires a sync of the directory which holds the name.
 */
public final class DurableFiles {
  private static final String DEVICE_ATTRIBUTE = "unix:dev";

  /** Throws if a path no longer names the directory that the caller expects. */
  public interface DirectoryCheck {
    void checkDirectory() throws IOException;
  }

  private DurableFiles() {}

  /**
   * Creates {@code directory} if it is absent, and syncs its ancestors on the same file system. It
   * also syncs them for an existing directory, whose creator may not have done so.
   */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path realPath = Files.createDirectories(directory, attributes).toRealPath();
    Object device = Files.getAttribute(realPath, DEVICE_ATTRIBUTE);
    for (Path ancestor = realPath.getParent();
        ancestor != null && Files.getAttribute(ancestor, DEVICE_ATTRIBUTE).equals(device);
        ancestor = ancestor.getParent()) {
      if (Files.isReadable(ancestor)) {
        syncDirectory(ancestor);
      }
    }
  }

  /** Replaces {@code file} atomically with a new file that has {@code attributes}. */
  public static void replaceFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    replaceFile(file, content, () -> {}, attributes);
  }

  /**
   * As {@link #replaceFile(Path, byte[], FileAttribute...)}, but keeps {@code file} of a directory
   * that a mount puts at its path. {@code directoryCheck} detects a mount that precedes the
   * temporary file, and after a later one the rename does not find that file, unless a crash has
   * left one there.
   */
  public static void replaceFile(
      Path file, byte[] content, DirectoryCheck directoryCheck, FileAttribute<?>... attributes)
      throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    try (var channel = FileChannel.open(temporaryFile, Set.of(CREATE_NEW, WRITE), attributes)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(false);
    }
    try {
      directoryCheck.checkDirectory();
    } catch (IOException exception) {
      Files.deleteIfExists(temporaryFile);
      throw exception;
    }
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Makes earlier creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
