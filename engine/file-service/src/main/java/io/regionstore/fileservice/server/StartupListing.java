package io.regionstore.fileservice.server;

import io.regionstore.runtime.Disk;
import java.io.IOException;
import java.util.List;

/** The names in a file server's two directories, which a start lists only once. */
record StartupListing(List<String> dataNames, List<String> journalNames, boolean isSingleDisk) {
  /** Blocks. */
  static StartupListing listDisks(Disk dataDisk, Disk journalDisk) throws IOException {
    List<String> dataNames = listDurableFiles(dataDisk);
    boolean isSingleDisk = journalDisk.equals(dataDisk);
    return new StartupListing(
        dataNames, isSingleDisk ? dataNames : listDurableFiles(journalDisk), isSingleDisk);
  }

  /** A killed process may have left the directory unsynced. */
  private static List<String> listDurableFiles(Disk disk) throws IOException {
    disk.syncDirectory();
    return disk.listFiles();
  }
}
