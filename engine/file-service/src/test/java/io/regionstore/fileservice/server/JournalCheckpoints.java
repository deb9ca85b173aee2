package io.regionstore.fileservice.server;

import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.simulation.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Edits the identity of a stopped server's journal. */
public final class JournalCheckpoints {
  private JournalCheckpoints() {}

  /** Leaves the identity as release 0.2.0 wrote it, which requires no file and no commit. */
  public static void clearCheckpoint(SimulatedDisk journalDisk) {
    var file = new IdentityFile(journalDisk, IdentityFile.JOURNAL_NAME);
    try {
      DiskIdentity identity =
          file.read(journalDisk.listFiles()).orElseThrow().toBuilder()
              .clearJournalCheckpoint()
              .build();
      file.write(identity);
      file.write(identity);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
