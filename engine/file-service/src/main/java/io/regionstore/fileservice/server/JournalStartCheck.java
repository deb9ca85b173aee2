package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.server.DiskHistory.getDataDirectoryId;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.ReplicaName;
import io.regionstore.fileservice.journal.JournalFile;
import io.regionstore.fileservice.journal.JournalRecovery;
import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.fileservice.wire.JournalCheckpoint;
import io.regionstore.runtime.StoreException;
import java.util.HashSet;
import java.util.Set;

/**
 * Refuses a start whose journal is elsewhere or partly moved, before the start has changed
 * anything. The same mistake on several servers would otherwise lose their logs.
 *
 * @param directory the value of {@code file-server.journal-directory}
 */
record JournalStartCheck(
    StartupListing listing,
    JournalRecovery.Result recovered,
    DiskIdentity dataIdentity,
    DiskIdentity journalIdentity,
    String directory) {
  /**
   * A crash between the two identities' writes loses one disk epoch, and a corrupt page another.
   */
  private static final int MAX_DATA_EPOCH_LAG = 2;

  /** Throws if the journal's identity is missing for another reason than the loss of its device. */
  void checkJournalHasMoved() {
    boolean isIdentityInData = listing.dataNames().contains(IdentityFile.JOURNAL_NAME);
    boolean isIdentityAbsent = !listing.journalNames().contains(IdentityFile.JOURNAL_NAME);
    boolean wasElsewhere =
        hasSettingChanged() || (isIdentityAbsent && (isIdentityInData || listing.isSingleDisk()));
    checkJournal(
        !dataIdentity.getHasJournal()
            || !wasElsewhere
            || journalIdentity.getDiskEpoch() >= dataIdentity.getDiskEpoch(),
        "that journal");
  }

  /** Throws if a journal whose identity is current lacks files, or has lost commits in a move. */
  void checkJournalIsComplete() {
    checkJournal(!lacksFiles(), "files of that journal");
    checkJournal(!hasSettingChanged() || !lacksCommits(), "commits of that journal");
  }

  /** Returns whether a commit that is known to have been synced is missing or corrupt. */
  boolean lacksCommits() {
    return recovered.hasLostCommits()
        || recovered.createCheckpoint().getLastCommit()
            < journalIdentity.getJournalCheckpoint().getLastCommit();
  }

  /** Returns whether the data directory is not the journal's own, or is an old copy of that. */
  boolean lacksDataDirectory() {
    return !listing.isSingleDisk()
        && journalIdentity.getDiskId() != 0
        && (getDataDirectoryId(dataIdentity) != getDataDirectoryId(journalIdentity)
            || dataIdentity.getDiskEpoch() < journalIdentity.getDiskEpoch() - MAX_DATA_EPOCH_LAG);
  }

  /** Returns the ids of the files that have bytes in the journal or the data directory. */
  Set<Long> collectFileIds() {
    Set<Long> fileIds = new HashSet<>(recovered.index().listFileIds());
    listing.dataNames().stream()
        .flatMap(name -> ReplicaName.parse(name).stream())
        .filter(name -> !name.isTemporary())
        .forEach(name -> fileIds.add(name.fileId()));
    return fileIds;
  }

  private boolean lacksFiles() {
    if (!journalIdentity.hasJournalCheckpoint()) {
      return hasSettingChanged()
          && listing.dataNames().stream()
              .anyMatch(
                  name ->
                      JournalFile.isJournalName(name) && !listing.journalNames().contains(name));
    }
    JournalCheckpoint expected = journalIdentity.getJournalCheckpoint();
    return recovered.files().stream()
            .mapToLong(JournalFile::getSequence)
            .filter(it -> expected.getFirstSequence() <= it && it <= expected.getLastSequence())
            .count()
        < expected.getFileCount();
  }

  private boolean hasSettingChanged() {
    return !dataIdentity.getJournalDirectory().equals(directory);
  }

  private void checkJournal(boolean condition, String missingPart) {
    StoreException.checkArgument(
        condition,
        ("%s was '%s', and '%s' lacks %s: move its files journal-* there, or set the directory that has them."
                + " If they are lost, delete the files '%s' and '%s' to start with an old disk")
            .formatted(
                FileServiceSettings.JOURNAL_DIRECTORY.key(),
                dataIdentity.getJournalDirectory(),
                directory,
                missingPart,
                IdentityFile.DATA_NAME,
                IdentityFile.JOURNAL_NAME));
  }
}
