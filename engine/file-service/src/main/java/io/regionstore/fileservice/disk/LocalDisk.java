package io.regionstore.fileservice.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.regionstore.runtime.DirectoryIdentity;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory on a local file system, locked against other processes.
 *
 * <p>Writes and large reads use direct I/O where the file system has it, so they neither fill the
 * page cache nor leave dirty pages for a sync to flush. Small reads use the page cache.
 *
 * <p>After a mount or a lazy unmount, the path names another directory. Every call that uses the
 * path then fails, so that neither directory receives a file or a page of the other.
 */
public final class LocalDisk implements Disk, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalDisk.class);
  private static final String LOCK_FILE_NAME = "lock";
  private static final int TRANSFER_BUFFER_BYTES = 1 << 20;
  private static final int MAX_CACHED_READ_BYTES = 128 << 10;

  /** A file is freed in steps of this size, because log commits queue behind a discard request. */
  private static final long TRUNCATION_STEP_BYTES = 2 << 20;

  private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFERS =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocateDirect(TRANSFER_BUFFER_BYTES + BLOCK_BYTES)
                  .alignedSlice(BLOCK_BYTES));

  private final Path directory;
  private final FileStore fileStore;
  private final FileChannel lockChannel;
  private final OpenOption[] writeOptions;
  private final DirectoryIdentity directoryIdentity;

  private LocalDisk(
      Path directory, FileStore fileStore, FileChannel lockChannel, OpenOption[] writeOptions)
      throws IOException {
    this.directory = directory;
    this.fileStore = fileStore;
    this.lockChannel = lockChannel;
    this.writeOptions = writeOptions;
    this.directoryIdentity =
        DirectoryIdentity.readIdentity(directory, directory.resolve(LOCK_FILE_NAME));
  }

  /**
   * Creates {@code directory} if it is absent, and locks it until {@link #close} or the end of the
   * process. Throws a {@link StoreException} if it is in use or cannot be written.
   */
  public static LocalDisk open(Path directory) {
    try {
      DurableFiles.createDirectories(directory);
      Path lockPath = directory.resolve(LOCK_FILE_NAME);
      FileStore fileStore = Files.getFileStore(directory);
      // Closing any descriptor of a file releases the process's lock on it, so this comes first.
      OpenOption[] writeOptions = selectWriteOptions(lockPath, fileStore);
      FileChannel lockChannel = FileChannel.open(lockPath, CREATE, WRITE);
      if (!tryLock(lockChannel)) {
        lockChannel.close();
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT,
            "the data directory %s is in use by another file server".formatted(directory));
      }
      return new LocalDisk(directory, fileStore, lockChannel, writeOptions);
    } catch (IOException exception) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot open the data directory %s: %s".formatted(directory, exception),
          exception);
    }
  }

  @Override
  public ByteBuffer getTransferBuffer() {
    return TRANSFER_BUFFERS.get().clear();
  }

  @Override
  public void createFile(String name) throws IOException {
    FileChannel.open(resolvePath(name), CREATE, WRITE).close();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    Path path = resolvePath(name);
    FileChannel directChannel = FileChannel.open(path, writeOptions);
    try {
      // A mount may have occurred between the first check and the open call.
      checkDirectory();
      return new LocalFile(directChannel, FileChannel.open(path, READ));
    } catch (IOException exception) {
      directChannel.close();
      throw exception;
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    checkDirectory();
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(LOCK_FILE_NAME))
          .sorted()
          .toList();
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Files.move(
        resolvePath(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Path path = resolvePath(name);
    if (Files.exists(path)) {
      try (FileChannel channel = FileChannel.open(path, WRITE)) {
        truncateInSteps(channel, TRUNCATION_STEP_BYTES);
      }
      Files.delete(path);
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    DurableFiles.syncDirectory(directory);
    checkDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    checkDirectory();
    return fileStore.getUsableSpace();
  }

  @Override
  public long getPrivilegedFreeBytes() throws IOException {
    return Math.max(0, fileStore.getUnallocatedSpace() - fileStore.getUsableSpace());
  }

  /** Releases the lock on the directory. */
  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private Path resolvePath(String name) throws IOException {
    checkDirectory();
    return directory.resolve(name);
  }

  private void checkDirectory() throws IOException {
    directoryIdentity.checkDirectory("file server");
  }

  private static void truncateInSteps(FileChannel channel, long sizeBytes) throws IOException {
    while (channel.size() > sizeBytes) {
      channel.truncate(Math.max(sizeBytes, channel.size() - TRUNCATION_STEP_BYTES));
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException exception) {
      return false;
    }
  }

  private static OpenOption[] selectWriteOptions(Path path, FileStore fileStore) {
    try {
      // The JDK exports this option, but naming its class causes a warning that cannot be
      // suppressed.
      var direct =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      FileChannel.open(path, CREATE, WRITE, direct).close();
      if (BLOCK_BYTES % fileStore.getBlockSize() == 0) {
        return new OpenOption[] {READ, WRITE, direct};
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException exception) {
      LOGGER.info("direct I/O is not available for {}: {}", path, exception.toString());
    }
    return new OpenOption[] {READ, WRITE};
  }

  private record LocalFile(FileChannel directChannel, FileChannel cachedChannel)
      implements DiskFile {
    @Override
    public long getSizeBytes() throws IOException {
      return directChannel.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      FileChannel channel =
          target.remaining() > MAX_CACHED_READ_BYTES ? directChannel : cachedChannel;
      long position = offset;
      while (target.hasRemaining() && position % BLOCK_BYTES == 0) {
        int byteCount = channel.read(target, position);
        if (byteCount < 0) {
          return;
        }
        position += byteCount;
      }
    }

    @Override
    public DiskFile getUncachedView() {
      return new LocalFile(directChannel, directChannel);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      long position = offset;
      while (source.hasRemaining()) {
        position += directChannel.write(source, position);
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      truncateInSteps(directChannel, sizeBytes);
    }

    @Override
    public void sync() throws IOException {
      // This is fdatasync, which includes the size of a file that has grown.
      directChannel.force(false);
    }

    @Override
    public void close() throws IOException {
      try (cachedChannel) {
        directChannel.close();
      }
    }
  }
}
