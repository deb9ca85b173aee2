package io.regionstore.fileservice.disk;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Settings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A disk that holds space in a file, where no other program can take it. A write that finds the
 * disk full shortens that file by its own size, and is repeated at once. Thread-safe.
 */
public final class ReservingDisk implements Disk {
  static final String FILE_NAME = "reserve";

  private static final Logger LOGGER = LoggerFactory.getLogger(ReservingDisk.class);

  /** Another program can take the released space first. The step doubles after this many tries. */
  private static final int ATTEMPTS_PER_STEP_SIZE = 4;

  /** A disk that has never had space for the whole file holds this share, for a purge. */
  private static final int MIN_SIZE_DIVISOR = 8;

  private final Disk disk;
  private final long reservedBytes;
  private final long targetBytes;
  private final long metadataReserveBytes;

  /** The size of the file, or 0 before its first access. Written under this object's monitor. */
  private volatile long heldBytes;

  /** The size up to which the file grows on a disk with less than {@code reservedBytes} free. */
  private long affordableBytes;

  private final PrivilegedSpace privilegedSpace;

  /** Whether only root could use the file's blocks. Written under this object's monitor. */
  private volatile boolean isReleaseIneffective;

  /** The name that {@link #lendReserve} gave the file. */
  private volatile @Nullable String lentName;

  /** Whether {@link #replenishReserve} has the file open. Guarded by this object's monitor. */
  private boolean isReplenishing;

  public ReservingDisk(Disk disk, Settings settings) {
    this.reservedBytes = settings.get(FileServiceSettings.RESERVED_SPACE);
    this.disk = disk;
    this.targetBytes = LogSpace.getReserveFileBytes(reservedBytes) / BLOCK_BYTES * BLOCK_BYTES;
    this.metadataReserveBytes = LogSpace.getMetadataReserveBytes(reservedBytes);
    this.affordableBytes = targetBytes / MIN_SIZE_DIVISOR;
    this.privilegedSpace = new PrivilegedSpace(disk);
  }

  /** Returns a view of {@code disk} whose writes never use a reserve. */
  public static Disk excludeReserve(Disk disk) {
    return disk instanceof ReservingDisk reserving ? reserving.disk : disk;
  }

  /** Returns the bytes of the file that writes can obtain. */
  long getHeldBytes() {
    return isReleaseIneffective ? 0 : heldBytes;
  }

  /**
   * Returns the space that logs have only through {@link #lendReserve}. The value admits the
   * metadata log alone.
   */
  long getLendableBytes() {
    return lentName != null || (isReleaseIneffective && heldBytes > 0)
        ? metadataReserveBytes / 2
        : 0;
  }

  /**
   * If only root could use released blocks, renames the file to {@code name}, so that the journal
   * overwrites them in place. Returns whether it did. Blocks.
   */
  public synchronized boolean lendReserve(String name) throws IOException {
    loadReserve();
    if (!isReleaseIneffective || heldBytes == 0 || isReplenishing) {
      return false;
    }
    disk.renameFile(FILE_NAME, name);
    lentName = name;
    heldBytes = 0;
    LOGGER.warn(
        "only root can allocate blocks: the journal now overwrites the file '{}'", FILE_NAME);
    disk.syncDirectory();
    return true;
  }

  /** Returns whether {@code name} is the former reserve file, and the only space for logs. */
  public boolean isLent(String name) {
    return name.equals(lentName);
  }

  /** Records that the file {@code name} takes no further write. */
  public void endLoan(String name) {
    if (isLent(name)) {
      lentName = null;
    }
  }

  boolean isReserveComplete() {
    return heldBytes == targetBytes;
  }

  /**
   * Reads the size of the file, which an earlier process or an operator may have changed. Blocks.
   */
  synchronized void loadReserve() throws IOException {
    try {
      heldBytes = RecycledFiles.readFileSize(disk, FILE_NAME) / BLOCK_BYTES * BLOCK_BYTES;
    } catch (NoSuchFileException _) {
      heldBytes = 0;
    }
    affordableBytes = Math.max(affordableBytes, heldBytes);
    if (lentName != null && disk.getFreeBytes() >= metadataReserveBytes) {
      lentName = null;
    }
    privilegedSpace.measureCapacity();
    privilegedSpace.synchronizeCapacity(heldBytes);
    // Root may have taken the released blocks that were the evidence, so it is not required again.
    isReleaseIneffective = isReleaseIneffective && privilegedSpace.hasDeficitOf(heldBytes);
  }

  /** Brings the file to its full size, as far as that leaves free space. Blocks. */
  void replenishReserve() throws IOException {
    if (measureSpareBytes() < BLOCK_BYTES) {
      return;
    }
    setReplenishing(true);
    try {
      growFile();
    } finally {
      setReplenishing(false);
    }
  }

  private synchronized void setReplenishing(boolean isReplenishing) {
    this.isReplenishing = isReplenishing;
  }

  private void growFile() throws IOException {
    disk.createFile(FILE_NAME);
    // A file system that compresses would allocate nothing for zeros.
    byte[] content = new byte[disk.getTransferBuffer().capacity()];
    new Random(0).nextBytes(content);
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      boolean hasGrown = true;
      while (hasGrown) {
        hasGrown = resizeByOneStep(file, content);
      }
      file.sync();
    }
  }

  @Override
  public ByteBuffer getTransferBuffer() {
    return disk.getTransferBuffer();
  }

  @Override
  public void createFile(String name) throws IOException {
    runWithReserve(BLOCK_BYTES, () -> disk.createFile(name));
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return new ReservingFile(disk.openFile(name));
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles().stream().filter(name -> !name.equals(FILE_NAME)).toList();
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    runWithReserve(BLOCK_BYTES, () -> disk.renameFile(sourceName, targetName));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    disk.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return disk.getFreeBytes();
  }

  @Override
  public long getPrivilegedFreeBytes() throws IOException {
    return disk.getPrivilegedFreeBytes();
  }

  /**
   * Returns how far the file may grow. Other directories on the same disk count it as used space,
   * so it exceeds {@code affordableBytes} only while {@code reservedBytes} stay free.
   */
  private synchronized long measureSpareBytes() throws IOException {
    long freeBytes = disk.getFreeBytes();
    long spareBytes = freeBytes - metadataReserveBytes;
    return freeBytes >= reservedBytes
        ? spareBytes - reservedBytes
        : Math.min(spareBytes, affordableBytes - heldBytes);
  }

  /** Returns whether the file has grown. */
  private synchronized boolean resizeByOneStep(DiskFile file, byte[] content) throws IOException {
    if (heldBytes > targetBytes) {
      file.truncate(targetBytes);
      heldBytes = targetBytes;
    }
    long spareBytes = Math.min(targetBytes - heldBytes, measureSpareBytes());
    int length = Math.clamp(spareBytes, 0, content.length) / BLOCK_BYTES * BLOCK_BYTES;
    if (length > 0) {
      file.write(heldBytes, disk.getTransferBuffer().put(content, 0, length).flip());
      heldBytes += length;
    }
    return length > 0;
  }

  /** Runs the idempotent {@code action}, which allocates about {@code byteCount}. */
  private void runWithReserve(int byteCount, DiskScheduler.DiskAction action) throws IOException {
    for (int attemptIndex = 0; ; attemptIndex++) {
      try {
        action.run();
        return;
      } catch (IOException exception) {
        if (exception instanceof NoSuchFileException
            || disk.getFreeBytes() >= byteCount + DiskSpace.MIN_FREE_BYTES
            || !releaseSpace(
                (long) byteCount << (attemptIndex / ATTEMPTS_PER_STEP_SIZE), byteCount)) {
          throw exception;
        }
      }
    }
  }

  /**
   * Returns whether the write may be repeated. The write that reaches the metadata log's part
   * fails, and with it the journal's queue, whose appends were accepted before the disk was full.
   */
  private synchronized boolean releaseSpace(long byteCount, int writeBytes) throws IOException {
    loadReserve();
    isReleaseIneffective =
        isReleaseIneffective || privilegedSpace.wouldAbsorbRelease(heldBytes, writeBytes);
    if (getHeldBytes() == 0) {
      return false;
    }
    if (isReserveComplete()) {
      LOGGER.warn(
          "the disk is full: logs now use the {} bytes of the file '{}'", heldBytes, FILE_NAME);
    }
    boolean reachesMetadataReserve =
        heldBytes >= metadataReserveBytes && heldBytes - byteCount < metadataReserveBytes;
    long sizeBytes = reachesMetadataReserve ? metadataReserveBytes - 1 : heldBytes - byteCount;
    sizeBytes = Math.max(0, sizeBytes) / BLOCK_BYTES * BLOCK_BYTES;
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      file.truncate(sizeBytes);
      heldBytes = sizeBytes;
      // A journaling file system reuses the blocks only after it has committed their release.
      file.sync();
    }
    return !reachesMetadataReserve;
  }

  private final class ReservingFile implements DiskFile {
    private final DiskFile file;

    ReservingFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public long getSizeBytes() throws IOException {
      return file.getSizeBytes();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      file.read(offset, target);
    }

    @Override
    public DiskFile getUncachedView() {
      return new ReservingFile(file.getUncachedView());
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      int position = source.position();
      runWithReserve(
          Math.max(BLOCK_BYTES, source.remaining()),
          () -> file.write(offset, source.position(position)));
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      file.truncate(sizeBytes);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
