package io.regionstore.storage.file;

import io.regionstore.protocol.StoreFileScanner;
import io.regionstore.protocol.StoreFileScanner.State;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies every block checksum and footer of a physical file, whose bytes it receives in order. It
 * decodes no block, and its memory is constant.
 *
 * <p>In a restored file, zeros replace the store files that the backup omits. The checksum with
 * which a store file starts may start with zeros too, so each possible start has a scanner.
 */
public final class ChecksumScanner {
  /** Empty between store files. */
  private final List<StoreFileScanner> candidates = new ArrayList<>();

  /** The zeros since the end of the last store file. */
  private long zeroCount;

  private long chunkOffset;
  private boolean isCorrupted;

  public void addBytes(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    while (input.hasRemaining() && !isCorrupted) {
      if (!candidates.isEmpty()) {
        advanceCandidates(input);
      } else if (bytes[input.position()] == 0) {
        input.get();
        zeroCount++;
      } else {
        createCandidates(chunkOffset + input.position());
      }
    }
    chunkOffset += bytes.length;
  }

  /** Returns whether the bytes so far end with a whole store file, and have no defect. */
  public boolean isValid() {
    return !isCorrupted && candidates.isEmpty() && zeroCount == 0;
  }

  /** A block's kind follows its checksum, and is never 0. */
  private void createCandidates(long nonZeroOffset) {
    for (int count = 0; count <= Math.min(zeroCount, Integer.BYTES); count++) {
      var candidate = new StoreFileScanner(nonZeroOffset - count);
      candidate.addBytes(ByteBuffer.allocate(count));
      candidates.add(candidate);
    }
    zeroCount = 0;
  }

  private void advanceCandidates(ByteBuffer input) {
    int startPosition = input.position();
    for (StoreFileScanner candidate : candidates) {
      candidate.addBytes(input.position(startPosition));
      if (candidate.getState() == State.COMPLETE) {
        candidates.clear();
        return;
      }
    }
    candidates.removeIf(candidate -> candidate.getState() == State.CORRUPTED);
    isCorrupted = candidates.isEmpty();
    input.position(input.limit());
  }
}
