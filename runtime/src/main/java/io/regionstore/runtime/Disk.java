package io.regionstore.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A directory of local files. Calls block, so they run on {@link Environment#getDiskExecutor}.
 * Whatever has not been synced may be lost, in whole or in part, when the power fails.
 */
public interface Disk {
  /** Opens the file {@code name}, and creates it if it is absent. */
  DiskFile openFile(String name) throws IOException;

  List<String> listFiles() throws IOException;

  /** Renames atomically, and replaces {@code targetName} if it exists. */
  void renameFile(String sourceName, String targetName) throws IOException;

  void deleteFile(String name) throws IOException;

  /** Makes earlier creations, renames and deletions durable. */
  void syncDirectory() throws IOException;

  long getFreeBytes() throws IOException;

  /** An open file. */
  interface DiskFile extends Closeable {
    long getSizeBytes() throws IOException;

    /** Fills {@code target} from {@code offset}, or stops at the end of the file. */
    void read(long offset, ByteBuffer target) throws IOException;

    void write(long offset, ByteBuffer source) throws IOException;

    /** Makes earlier writes and the file's size durable. */
    void sync() throws IOException;
  }
}
