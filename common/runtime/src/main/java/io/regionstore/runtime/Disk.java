package io.regionstore.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A directory of local files. Calls block, so they run on {@link Environment#getDiskExecutor}, and
 * may run concurrently. Whatever has not been synced may be lost, in whole or in part, when the
 * power fails. A write that is torn damages no block outside its own range.
 *
 * <p>Transfers suit direct I/O: offsets and lengths are multiples of {@link #BLOCK_BYTES}, and the
 * memory comes from {@link #getTransferBuffer}.
 */
public interface Disk {
  int BLOCK_BYTES = 4096;

  /** Returns the calling thread's cleared buffer, whose capacity is a multiple of the block. */
  ByteBuffer getTransferBuffer();

  /** Creates the empty file {@code name}, unless it exists. */
  void createFile(String name) throws IOException;

  /** Opens the existing file {@code name}. */
  DiskFile openFile(String name) throws IOException;

  /** Returns the sorted names of all files. */
  List<String> listFiles() throws IOException;

  /** Renames atomically, and replaces {@code targetName} if it exists. */
  void renameFile(String sourceName, String targetName) throws IOException;

  /** Deletes the file {@code name}, if it exists. It may be truncated first. */
  void deleteFile(String name) throws IOException;

  /** Makes earlier creations, renames and deletions durable. */
  void syncDirectory() throws IOException;

  long getFreeBytes() throws IOException;

  /** Returns the unallocated bytes that only a privileged user may allocate. */
  default long getPrivilegedFreeBytes() throws IOException {
    return 0;
  }

  /** An open file. */
  interface DiskFile extends Closeable {
    long getSizeBytes() throws IOException;

    /** Fills {@code target} from {@code offset}, or stops at the end of the file. */
    void read(long offset, ByteBuffer target) throws IOException;

    /**
     * Returns a view of this file whose reads bypass any page cache. Closing this file closes it.
     */
    default DiskFile getUncachedView() {
      return this;
    }

    void write(long offset, ByteBuffer source) throws IOException;

    /** Shortens the file to {@code sizeBytes}, if it is longer. */
    void truncate(long sizeBytes) throws IOException;

    /** Makes earlier writes and the file's size durable. */
    void sync() throws IOException;
  }
}
