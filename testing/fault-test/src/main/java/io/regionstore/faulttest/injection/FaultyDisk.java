package io.regionstore.faulttest.injection;

import io.regionstore.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A disk that can be full, slow or failed, and that remembers how to undo what has not been synced.
 * Thread-safe.
 */
final class FaultyDisk implements Disk {
  private static final long HANG_POLL_INTERVAL_NANOS = 10_000_000;

  /** {@code oldContent} is empty if the block was beyond the end of the file. */
  private record BlockWrite(long offset, byte[] oldContent) {}

  private interface DiskAction {
    void run() throws IOException;
  }

  private final Disk disk;
  private final Path directory;
  private final Function<FaultPlan.Effect, OptionalLong> faultAmounts;
  // Every change holds the read lock. A power loss takes the write lock and never releases it.
  private final ReadWriteLock powerLock = new ReentrantReadWriteLock();
  private final Map<String, Deque<BlockWrite>> unsyncedWrites = new ConcurrentHashMap<>();
  private final Deque<DiskAction> directoryUndoActions = new ConcurrentLinkedDeque<>();

  FaultyDisk(Disk disk, Path directory, Function<FaultPlan.Effect, OptionalLong> faultAmounts) {
    this.disk = disk;
    this.directory = directory;
    this.faultAmounts = faultAmounts;
  }

  /** Undoes unsynced blocks, creations and renames at random. Later changes block forever. */
  void losePower(RandomGenerator random) throws IOException {
    powerLock.writeLock().lock();
    for (Map.Entry<String, Deque<BlockWrite>> entry : unsyncedWrites.entrySet()) {
      if (!entry.getValue().isEmpty()) {
        undoWrites(directory.resolve(entry.getKey()), entry.getValue(), random);
      }
    }
    while (!directoryUndoActions.isEmpty() && random.nextInt(4) > 0) {
      directoryUndoActions.removeLast().run();
    }
  }

  private static void undoWrites(Path file, Deque<BlockWrite> writes, RandomGenerator random)
      throws IOException {
    boolean isTorn = random.nextBoolean();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      for (BlockWrite write : writes.reversed()) {
        if (!isTorn && write.oldContent().length == 0) {
          channel.truncate(write.offset());
        } else if (!isTorn || random.nextBoolean()) {
          channel.write(
              ByteBuffer.wrap(Arrays.copyOf(write.oldContent(), BLOCK_BYTES)), write.offset());
        }
      }
    }
  }

  @Override
  public ByteBuffer getTransferBuffer() {
    return disk.getTransferBuffer();
  }

  @Override
  public void createFile(String name) throws IOException {
    applyChange(
        () -> {
          if (!Files.exists(directory.resolve(name))) {
            checkFreeSpace();
            disk.createFile(name);
            directoryUndoActions.add(() -> disk.deleteFile(name));
          }
        });
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    checkAccessible();
    return new FaultyFile(
        disk.openFile(name),
        unsyncedWrites.computeIfAbsent(name, _ -> new ConcurrentLinkedDeque<>()));
  }

  @Override
  public List<String> listFiles() throws IOException {
    checkAccessible();
    return disk.listFiles();
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    applyChange(
        () -> {
          disk.renameFile(sourceName, targetName);
          Optional.ofNullable(unsyncedWrites.remove(sourceName))
              .ifPresent(writes -> unsyncedWrites.put(targetName, writes));
          directoryUndoActions.add(
              () -> {
                if (Files.exists(directory.resolve(targetName))) {
                  disk.renameFile(targetName, sourceName);
                }
              });
        });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    applyChange(
        () -> {
          disk.deleteFile(name);
          unsyncedWrites.remove(name);
        });
  }

  @Override
  public void syncDirectory() throws IOException {
    applySync(disk::syncDirectory, directoryUndoActions);
  }

  @Override
  public long getPrivilegedFreeBytes() throws IOException {
    return disk.getPrivilegedFreeBytes();
  }

  @Override
  public long getFreeBytes() throws IOException {
    checkAccessible();
    return isActive(FaultPlan.Effect.DISK_FULL) ? 0 : disk.getFreeBytes();
  }

  private boolean isActive(FaultPlan.Effect effect) {
    return faultAmounts.apply(effect).isPresent();
  }

  /** Blocks during {@code DISK_HANG}, and throws during {@code DISK_ERRORS}. */
  private void checkAccessible() throws IOException {
    while (isActive(FaultPlan.Effect.DISK_HANG)) {
      LockSupport.parkNanos(HANG_POLL_INTERVAL_NANOS);
    }
    failIfActive(FaultPlan.Effect.DISK_ERRORS);
  }

  private void failIfActive(FaultPlan.Effect effect) throws IOException {
    if (isActive(effect)) {
      throw new IOException("Input/output error");
    }
  }

  private void checkFreeSpace() throws IOException {
    if (isActive(FaultPlan.Effect.DISK_FULL)) {
      throw new IOException("No space left on device");
    }
  }

  /** A sync covers only the changes that had completed when it began. */
  private <T> void applySync(DiskAction sync, Deque<T> unsyncedChanges) throws IOException {
    List<T> coveredChanges = List.copyOf(unsyncedChanges);
    faultAmounts
        .apply(FaultPlan.Effect.DISK_DELAY)
        .ifPresent(millis -> LockSupport.parkNanos(millis * 1_000_000));
    applyChange(
        () -> {
          sync.run();
          coveredChanges.forEach(unsyncedChanges::remove);
        });
  }

  private void applyChange(DiskAction change) throws IOException {
    checkAccessible();
    failIfActive(FaultPlan.Effect.DISK_WRITE_ERRORS);
    powerLock.readLock().lock();
    try {
      change.run();
    } finally {
      powerLock.readLock().unlock();
    }
  }

  private final class FaultyFile implements DiskFile {
    private final DiskFile file;
    private final Deque<BlockWrite> writes;

    FaultyFile(DiskFile file, Deque<BlockWrite> writes) {
      this.file = file;
      this.writes = writes;
    }

    @Override
    public long getSizeBytes() throws IOException {
      checkAccessible();
      return file.getSizeBytes();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      checkAccessible();
      file.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      applyChange(
          () -> {
            long sizeBytes = file.getSizeBytes();
            long endOffset = offset + source.remaining();
            if (endOffset > sizeBytes) {
              checkFreeSpace();
            }
            var newWrites = new ArrayList<BlockWrite>();
            for (long position = offset; position < endOffset; position += BLOCK_BYTES) {
              byte[] oldContent = new byte[position < sizeBytes ? BLOCK_BYTES : 0];
              file.read(position, ByteBuffer.wrap(oldContent));
              newWrites.add(new BlockWrite(position, oldContent));
            }
            file.write(offset, source);
            writes.addAll(newWrites);
          });
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      applyChange(() -> file.truncate(sizeBytes));
    }

    @Override
    public void sync() throws IOException {
      applySync(file::sync, writes);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
