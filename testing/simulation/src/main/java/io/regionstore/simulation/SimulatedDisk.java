package io.regionstore.simulation;

import static java.util.Objects.requireNonNull;

import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory, with seeded faults. It outlives the processes that use it: kill its process
 * before a call to {@link #losePower}, {@link #wipe} or {@link #rollBack}.
 */
public final class SimulatedDisk implements Disk {
  public static final String IO_ERROR_MESSAGE = "Input/output error";

  private static final int SECTOR_BYTES = 512;
  private static final long UNLIMITED_BYTES = 1L << 40;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  /** Marks a bad sector by its length. */
  private static final byte[] UNREADABLE_BLOCK = new byte[0];

  private final RandomGenerator random;
  private final ByteBuffer transferBuffer = ByteBuffer.allocate(16 * BLOCK_BYTES);
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedDirectoryChanges =
      new ArrayList<>();
  private Map<String, SimulatedFile> files = new TreeMap<>();
  private Map<String, SimulatedFile> syncedFiles = new TreeMap<>();
  private long privilegedBytes;
  private long capacityBytes = UNLIMITED_BYTES;
  private @Nullable Runnable powerLossListener;
  private FailureMode failureMode = FailureMode.NONE;
  private @Nullable BiPredicate<String, Integer> readErrorCondition;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** The calls that fail with an I/O error. */
  public enum FailureMode {
    NONE,
    /** Writes, truncations, syncs and renames of files. */
    WRITES,
    /** Also the opening and reading of files. */
    READS_AND_WRITES
  }

  /** The synced content of a disk at one moment. */
  public static final class Snapshot {
    private final Map<String, List<byte[]>> blocksByName = new TreeMap<>();

    private Snapshot() {}
  }

  /** Keeps, drops or tears each unsynced block, and keeps a prefix of the directory changes. */
  public void losePower() {
    int keptChangeCount = random.nextInt(unsyncedDirectoryChanges.size() + 1);
    unsyncedDirectoryChanges.subList(0, keptChangeCount).forEach(it -> it.accept(syncedFiles));
    files = new TreeMap<>(syncedFiles);
    files.values().forEach(SimulatedFile::loseUnsyncedWrites);
    syncDirectory();
  }

  /**
   * Cuts the power during the next sync of a file, between a write and its completion.
   *
   * @param listener runs just before, and kills the disk's process
   */
  public void losePowerAtNextSync(Runnable listener) {
    powerLossListener = listener;
  }

  /** Removes every file. */
  public void wipe() {
    rollBack(new Snapshot());
  }

  public Snapshot takeSnapshot() {
    var snapshot = new Snapshot();
    syncedFiles.forEach((name, file) -> snapshot.blocksByName.put(name, file.getSyncedBlocks()));
    return snapshot;
  }

  public void rollBack(Snapshot snapshot) {
    files = new TreeMap<>();
    snapshot.blocksByName.forEach((name, blocks) -> files.put(name, new SimulatedFile(blocks)));
    syncDirectory();
  }

  /** Inverts the byte at {@code offset} of the file {@code name}. */
  public void corruptByte(String name, long offset) {
    List<byte[]> blocks = requireNonNull(files.get(name), name).blocks;
    int blockIndex = (int) (offset / BLOCK_BYTES);
    byte[] block = blocks.get(blockIndex).clone();
    block[(int) (offset % BLOCK_BYTES)] ^= (byte) 0xff;
    blocks.set(blockIndex, block);
  }

  /** Fails reads of the block at {@code offset} of the file {@code name} until it is rewritten. */
  public void addBadSector(String name, long offset) {
    requireNonNull(files.get(name), name)
        .blocks
        .set((int) (offset / BLOCK_BYTES), UNREADABLE_BLOCK);
  }

  /** Fails reads of the blocks whose file name and index meet {@code condition}, unless null. */
  public void setReadErrorCondition(@Nullable BiPredicate<String, Integer> condition) {
    readErrorCondition = condition;
  }

  /** Inverts a random byte of a random file, unless all files are empty. */
  public void corruptRandomByte() {
    List<String> names = listFiles().stream().filter(name -> getSizeBytes(name) > 0).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      corruptByte(name, random.nextLong(getSizeBytes(name)));
    }
  }

  /** Makes a write fail if it would raise the used space above {@code newCapacityBytes}. */
  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  public void removeCapacityLimit() {
    capacityBytes = UNLIMITED_BYTES;
  }

  public void setFailureMode(FailureMode newFailureMode) {
    failureMode = newFailureMode;
  }

  /** Returns the names of the files in which {@code pattern} occurs. */
  public List<String> listFilesContaining(byte[] pattern) {
    var names = new ArrayList<String>();
    for (String name : listFiles()) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(getSizeBytes(name)));
      try (DiskFile file = openFile(name)) {
        file.read(0, content);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      if (new String(content.array(), StandardCharsets.ISO_8859_1)
          .contains(new String(pattern, StandardCharsets.ISO_8859_1))) {
        names.add(name);
      }
    }
    return names;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::getSizeBytes).sum();
  }

  public long getSizeBytes(String name) {
    return requireNonNull(files.get(name), name).getSizeBytes();
  }

  @Override
  public ByteBuffer getTransferBuffer() {
    return transferBuffer.clear();
  }

  @Override
  public void createFile(String name) {
    var file = new SimulatedFile(List.of());
    changeDirectory(directory -> directory.putIfAbsent(name, file));
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    checkReadable();
    return findFile(name);
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    checkWritable();
    SimulatedFile file = findFile(sourceName);
    changeDirectory(
        directory -> {
          directory.remove(sourceName);
          directory.put(targetName, file);
        });
  }

  @Override
  public void deleteFile(String name) {
    changeDirectory(directory -> directory.remove(name));
  }

  @Override
  public void syncDirectory() {
    syncedFiles = new TreeMap<>(files);
    unsyncedDirectoryChanges.clear();
  }

  /** Sets the size of the area beyond the capacity that only a privileged user may allocate. */
  public void setPrivilegedBytes(long privilegedBytes) {
    this.privilegedBytes = privilegedBytes;
  }

  @Override
  public long getPrivilegedFreeBytes() {
    return privilegedBytes == 0
        ? 0
        : Math.max(0, privilegedBytes + Math.min(0, capacityBytes - getUsedBytes()));
  }

  @Override
  public long getFreeBytes() {
    return capacityBytes == UNLIMITED_BYTES
        ? UNLIMITED_BYTES
        : Math.max(0, capacityBytes - getUsedBytes());
  }

  private void checkReadable() throws IOException {
    if (failureMode == FailureMode.READS_AND_WRITES) {
      throw new IOException(IO_ERROR_MESSAGE);
    }
  }

  private void checkWritable() throws IOException {
    if (failureMode != FailureMode.NONE) {
      throw new IOException(IO_ERROR_MESSAGE);
    }
  }

  private SimulatedFile findFile(String name) throws NoSuchFileException {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private void changeDirectory(Consumer<Map<String, SimulatedFile>> change) {
    change.accept(files);
    unsyncedDirectoryChanges.add(change);
  }

  /** A file as a list of blocks. A block is never modified, so snapshots share it. */
  private final class SimulatedFile implements DiskFile {
    private final List<byte[]> blocks;

    /** The content at the last sync of each block that has been written since. */
    private final Map<Integer, byte[]> replacedBlocks = new TreeMap<>();

    private int syncedBlockCount;

    SimulatedFile(List<byte[]> initialBlocks) {
      blocks = new ArrayList<>(initialBlocks);
      syncedBlockCount = blocks.size();
    }

    @Override
    public long getSizeBytes() {
      return (long) blocks.size() * BLOCK_BYTES;
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      checkReadable();
      int index = toBlockIndex(offset, target);
      for (; target.hasRemaining() && index < blocks.size(); index++) {
        if (blocks.get(index).length == 0 || hasReadError(index)) {
          throw new IOException(IO_ERROR_MESSAGE);
        }
        target.put(blocks.get(index));
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      checkWritable();
      int index = toBlockIndex(offset, source);
      if (offset + source.remaining() - getSizeBytes() > getFreeBytes()) {
        throw new IOException("No space left on device");
      }
      for (; source.hasRemaining(); index++) {
        while (blocks.size() <= index) {
          blocks.add(ZERO_BLOCK);
        }
        byte[] block = new byte[BLOCK_BYTES];
        source.get(block);
        replacedBlocks.putIfAbsent(index, blocks.set(index, block));
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      checkWritable();
      int blockCount = (int) Math.min(blocks.size(), sizeBytes / BLOCK_BYTES);
      blocks.subList(blockCount, blocks.size()).clear();
      replacedBlocks.keySet().removeIf(index -> index >= blockCount);
      syncedBlockCount = Math.min(syncedBlockCount, blockCount);
    }

    @Override
    public void sync() throws IOException {
      checkWritable();
      Runnable listener = powerLossListener;
      if (listener != null) {
        powerLossListener = null;
        listener.run();
        losePower();
        throw new IOException("the power failed during a sync");
      }
      markSynced();
    }

    @Override
    public void close() {}

    List<byte[]> getSyncedBlocks() {
      var syncedBlocks = new ArrayList<>(blocks);
      replacedBlocks.forEach(syncedBlocks::set);
      return syncedBlocks.subList(0, syncedBlockCount);
    }

    void loseUnsyncedWrites() {
      replacedBlocks.forEach(
          (index, oldBlock) -> blocks.set(index, tearBlock(oldBlock, blocks.get(index))));
      blocks.subList(random.nextInt(syncedBlockCount, blocks.size() + 1), blocks.size()).clear();
      markSynced();
    }

    private boolean hasReadError(int blockIndex) {
      BiPredicate<String, Integer> condition = readErrorCondition;
      return condition != null
          && files.entrySet().stream()
              .anyMatch(
                  file -> equals(file.getValue()) && condition.test(file.getKey(), blockIndex));
    }

    private byte[] tearBlock(byte[] oldBlock, byte[] newBlock) {
      if (random.nextInt(3) > 0 || oldBlock.length == 0) {
        return random.nextBoolean() ? oldBlock : newBlock;
      }
      byte[] tornBlock = oldBlock.clone();
      for (int offset = 0; offset < BLOCK_BYTES; offset += SECTOR_BYTES) {
        if (random.nextBoolean()) {
          System.arraycopy(newBlock, offset, tornBlock, offset, SECTOR_BYTES);
        }
      }
      return tornBlock;
    }

    private void markSynced() {
      replacedBlocks.clear();
      syncedBlockCount = blocks.size();
    }

    private static int toBlockIndex(long offset, ByteBuffer buffer) {
      if (offset % BLOCK_BYTES != 0 || buffer.remaining() % BLOCK_BYTES != 0) {
        throw new IllegalArgumentException(
            "offset=%d and length=%d must be multiples of %d"
                .formatted(offset, buffer.remaining(), BLOCK_BYTES));
      }
      return Math.toIntExact(offset / BLOCK_BYTES);
    }
  }
}
