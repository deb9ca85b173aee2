package io.regionstore.metadata;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.protocol.MasterRecord;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The record of the newest master term. It says whom to ask; it is the fencing of the predecessor's
 * log, not this record, that stops a deposed master. Every call makes one attempt.
 */
public final class MasterRegistry {
  public static final String PATH = "/master";

  private final CoordinationStore store;

  public MasterRegistry(CoordinationStore store) {
    this.store = store;
  }

  public static MasterRecord parseRecord(byte[] value) {
    return StoredMessages.parse(MasterRecord.parser(), value, PATH);
  }

  /** Returns the newest claim, or nothing in a new cluster. */
  public CompletableFuture<Optional<MasterRecord>> read() {
    return store.read(PATH).thenApply(stored -> stored.map(record -> parseRecord(record.value())));
  }

  /** Stores {@code claim} if its term follows the stored one; the first term is 1. */
  public CompletableFuture<Boolean> claimTerm(MasterRecord claim) {
    // Term N is stored at version N - 1.
    return claim.getTerm() == 1
        ? store.create(PATH, claim.toByteArray())
        : store.compareAndSet(PATH, Math.toIntExact(claim.getTerm() - 2), claim.toByteArray());
  }
}
