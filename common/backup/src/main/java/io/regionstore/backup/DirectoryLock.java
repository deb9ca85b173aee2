package io.regionstore.backup;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The exclusive right to change a backup directory. It ends with the process at the latest. */
final class DirectoryLock implements BackupStorage.Lock {
  /** POSIX releases a process's lock when it closes any descriptor of the file, so it opens one. */
  private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;

  /** The path as the job uses it, which may later lead to another directory. */
  private final Path unresolvedPath;

  private @Nullable FileChannel channel;
  private @Nullable Object fileKey;

  private DirectoryLock(Path path, Path unresolvedPath) {
    this.path = path;
    this.unresolvedPath = unresolvedPath;
  }

  /** Creates {@code directory} if necessary. Throws {@code UNAVAILABLE} if it is locked. */
  static DirectoryLock lockDirectory(Path directory, String key, boolean isShared)
      throws IOException {
    checkArgument(
        Files.isDirectory(directory) || !Files.exists(directory),
        "'" + directory + "' is not a directory");
    DurableFiles.createDirectories(directory);
    var lock = new DirectoryLock(directory.toRealPath().resolve(key), directory.resolve(key));
    if (!OPEN_PATHS.add(lock.path) || !lock.tryLockFile(isShared)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "another backup is %s directory '%s'"
              .formatted(BackupStorage.describeLockUse(key), directory));
    }
    return lock;
  }

  private boolean tryLockFile(boolean isShared) throws IOException {
    boolean isLocked = false;
    try {
      channel =
          isShared
              ? FileChannel.open(path)
              : FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (!isShared && BackupKeys.isReaderKey(String.valueOf(path.getFileName()))) {
        allowReadsByAllUsers();
      }
      fileKey = readFileKey();
      isLocked = channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
      return isLocked;
    } catch (OverlappingFileLockException lockedInThisProcess) {
      return false;
    } finally {
      if (!isLocked) {
        close();
      }
    }
  }

  /** Another user's pruning opens the file. This opens it too, so it must precede the lock. */
  private void allowReadsByAllUsers() {
    try {
      Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
          .setPermissions(PosixFilePermissions.fromString("rw-r--r--"));
    } catch (IOException ignored) {
      // The mount options of some file systems fix the permissions.
    }
  }

  /** Throws {@code UNAVAILABLE} unless the path still leads to the locked file. */
  @Override
  public void renewLease() throws IOException {
    if (!Files.exists(unresolvedPath) || !Objects.equals(fileKey, readFileKey())) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "'%s' is no longer the file that this job has locked, so its directory was moved, unmounted or replaced: repeat the command"
              .formatted(unresolvedPath));
    }
  }

  /** It opens no descriptor. */
  private @Nullable Object readFileKey() throws IOException {
    return Files.readAttributes(unresolvedPath, BasicFileAttributes.class).fileKey();
  }

  @Override
  public void close() throws IOException {
    try {
      if (channel != null) {
        channel.close();
      }
    } finally {
      OPEN_PATHS.remove(path);
    }
  }
}
