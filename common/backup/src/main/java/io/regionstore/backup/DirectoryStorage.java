package io.regionstore.backup;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Backups in a local directory. A key is a relative path. */
public record DirectoryStorage(Path root) implements BackupStorage {
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /** Larger bursts of writeback delay a log on the same disk. See journal/decisions/backup.md. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  @Override
  public String describeLocation() {
    return "directory '" + root + "'";
  }

  @Override
  public String describeObject(String key) {
    return root.resolve(key).toString();
  }

  @Override
  public void listObjects(String prefix, Consumer<StoredObject> consumer) throws IOException {
    listFiles(
        prefix,
        file -> {
          if (!file.key().endsWith(TEMPORARY_SUFFIX)) {
            consumer.accept(file);
          }
        });
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return Files.newInputStream(root.resolve(key));
  }

  @Override
  public BackupStorage.ObjectWriter createObject(String key, long maxSizeBytes) throws IOException {
    return new TemporaryFile(key);
  }

  @Override
  public void syncObjects(String prefix) throws IOException {
    DurableFiles.createDirectories(root.resolve(prefix));
    DurableFiles.syncDirectory(root.resolve(prefix));
  }

  @Override
  public void deleteObjects(List<String> keys) throws IOException {
    var changedDirectories = new HashSet<Path>();
    for (String key : keys) {
      if (Files.deleteIfExists(root.resolve(key))) {
        changedDirectories.add(root.resolve(getDirectoryKey(key)));
      }
    }
    for (Path directory : changedDirectories) {
      DurableFiles.syncDirectory(directory);
    }
  }

  @Override
  public void deleteIncompleteObjects(String prefix, Predicate<String> keyFilter)
      throws IOException {
    var keys = new ArrayList<String>();
    listFiles(
        prefix,
        file -> {
          String key = file.key();
          if (key.endsWith(TEMPORARY_SUFFIX)
              && keyFilter.test(key.substring(0, key.length() - TEMPORARY_SUFFIX.length()))) {
            keys.add(key);
          }
        });
    deleteObjects(keys);
  }

  @Override
  public BackupStorage.Lock acquireLock(String key, long jobId) throws IOException {
    return DirectoryLock.lockDirectory(root, key, /* isShared= */ false);
  }

  /** A shared lock conflicts with its reader's, and needs no right to write the file. */
  @Override
  public BackupStorage.Lock acquireLockForDeletion(String key, long jobId) throws IOException {
    try {
      return DirectoryLock.lockDirectory(root, key, /* isShared= */ BackupKeys.isReaderKey(key));
    } catch (NoSuchFileException removedByReader) {
      return acquireLock(key, jobId);
    }
  }

  private void listFiles(String prefix, Consumer<StoredObject> consumer) throws IOException {
    String directoryKey = getDirectoryKey(prefix);
    if (Files.notExists(root.resolve(directoryKey))) {
      return;
    }
    try (var paths = Files.newDirectoryStream(root.resolve(directoryKey))) {
      for (Path path : paths) {
        String key = directoryKey + path.getFileName();
        if (key.startsWith(prefix)) {
          listEntry(key, consumer);
        }
      }
    }
  }

  private void listEntry(String key, Consumer<StoredObject> consumer) throws IOException {
    try {
      if (Files.isDirectory(root.resolve(key))) {
        listFiles(key + "/", consumer);
      } else {
        consumer.accept(new StoredObject(key, Files.size(root.resolve(key)), ""));
      }
    } catch (NoSuchFileException ignored) {
      // A concurrent job has renamed or deleted the file.
    }
  }

  private static String getDirectoryKey(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  /** A file that gets its final name only once it is complete and synced. */
  private final class TemporaryFile implements BackupStorage.ObjectWriter {
    private final String key;
    private final Path path;
    private final FileChannel channel;
    private int unsyncedBytes;

    TemporaryFile(String key) throws IOException {
      this.key = key;
      path = root.resolve(key + TEMPORARY_SUFFIX);
      Files.createDirectories(root.resolve(getDirectoryKey(key)));
      channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public void appendBytes(ByteString bytes) throws IOException {
      for (ByteBuffer buffer = bytes.asReadOnlyByteBuffer(); buffer.hasRemaining(); ) {
        unsyncedBytes += channel.write(buffer);
      }
      if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }

    @Override
    public StoredObject commitObject(String preferredKey) throws IOException {
      channel.force(false);
      Files.move(path, root.resolve(preferredKey), StandardCopyOption.ATOMIC_MOVE);
      return new StoredObject(preferredKey, channel.size(), "");
    }

    /** The directory's lock makes the test and the rename atomic. */
    @Override
    public void commitIfAbsent(BackupStorage.Lock lock) throws IOException {
      lock.renewLease();
      if (Files.exists(root.resolve(key))) {
        throw new StoreException(
            ErrorCode.UNAVAILABLE, "'" + describeObject(key) + "' already exists");
      }
      commitObject(key);
      DurableFiles.syncDirectory(root.resolve(getDirectoryKey(key)).toAbsolutePath());
    }

    @Override
    public void close() throws IOException {
      channel.close();
      Files.deleteIfExists(path);
    }
  }
}
