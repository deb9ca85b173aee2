package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TimestampExemptions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Cuts rows in ascending key order into {@link LoadFile}s of about 16 MiB. An instance is not
 * thread-safe.
 *
 * <pre>{@code
 * var builder = LoadFileBuilder.create(table::load);
 * sortedRows.forEach(builder::add);
 * builder.finish();
 * }</pre>
 */
public final class LoadFileBuilder {
  private static final int TARGET_FILE_BYTES = 16 << 20;

  private final long loadId;
  private final long creationTimeMicros;
  private final List<String> families;
  private final Consumer<LoadFile> fileConsumer;
  private final ByteWriter rows = new ByteWriter(0);

  /** The cells of {@link #lastKey}, which are not in {@link #rows} yet. */
  private final LoadRowBuffer cells;

  private byte[] lastKey = {};

  /** The files of a load have adjacent ranges, which a region records as one. */
  private byte[] startKey = {};

  private boolean isFinished;

  /**
   * Two builders may share a {@code loadId} only if they get the same rows, because a region skips
   * the keys that it has loaded under that id. {@code families} start the files' family list.
   */
  @InternalApi
  public LoadFileBuilder(long loadId, List<String> families, Consumer<LoadFile> fileConsumer) {
    this(loadId, /* creationTimeMicros= */ 0, families, /* versionLimits= */ Map::of, fileConsumer);
  }

  /**
   * Builders with one {@code loadId} must also have one {@code creationTimeMicros}. A row that is
   * too large loses the versions beyond the limits, by family id, that {@code versionLimits}
   * returns then.
   */
  @InternalApi
  public LoadFileBuilder(
      long loadId,
      long creationTimeMicros,
      List<String> families,
      Supplier<Map<Integer, Integer>> versionLimits,
      Consumer<LoadFile> fileConsumer) {
    this.loadId = loadId;
    this.creationTimeMicros = creationTimeMicros;
    this.cells = new LoadRowBuffer(versionLimits);

    this.families = new ArrayList<>(families);
    this.fileConsumer = fileConsumer;
  }

  /** Starts a new load, which passes each complete file to {@code fileConsumer}. */
  public static LoadFileBuilder create(Consumer<LoadFile> fileConsumer) {
    return new LoadFileBuilder(
        new SecureRandom().nextLong(),
        TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()),
        List.of(),
        Map::of,
        fileConsumer);
  }

  /**
   * Adds the cells of {@code row}. If its key equals the last one, both form one row, in which the
   * later of two cells with the same column and timestamp remains. No timestamp is rounded.
   *
   * @throws InvalidRequestException if the key is below the last one, or {@code row} is empty, has
   *     a delete, or makes its row exceed the limit of one mutation
   */
  public void add(RowMutation row) {
    MutationSnapshot snapshot = row.takeSnapshot();
    var encoded = new ByteWriter(snapshot.length() + Long.BYTES);
    var cursor = new MutationCursor();
    cursor.reset(snapshot.packedMutations(), 0, snapshot.length());
    while (cursor.advance()) {
      if (cursor.getType() != MutationType.SET_CELL) {
        throw createRowError(snapshot.key(), "has a delete, and a load only adds cells");
      }
      String family = snapshot.families().get(cursor.getFamilyId() - 1);
      PackedMutations.writeWithFamily(encoded, cursor, registerFamily(family));
    }
    if (snapshot.mayNeedExemption()) {
      TimestampExemptions.encodeCells(encoded.getArray(), 0, encoded.getLength());
    }
    addPackedCells(snapshot.key(), encoded.getArray(), encoded.getLength());
  }

  /** As {@link #add}, for the first {@code length} bytes of {@code packedCells}. */
  @InternalApi
  public void addPackedCells(byte[] key, byte[] packedCells, int length) {
    if (isFinished) {
      throw new IllegalStateException("the load is finished");
    }
    int order = Arrays.compareUnsigned(key, lastKey);
    if (order < 0) {
      throw createRowError(
          key, "follows '%s', and keys must ascend".formatted(ByteText.format(lastKey)));
    }
    if (length == 0) {
      throw createRowError(key, "has no cell");
    }
    if (length > Limits.MAX_MUTATION_BYTES) {
      throw createSizeError(key);
    }

    if (order > 0) {
      endRow();
      if (rows.getLength() >= TARGET_FILE_BYTES) {
        endFile(key);
      }
      if (startKey.length == 0) {
        startKey = key;
      }
      lastKey = key;
    }
    if (!cells.tryAddCells(packedCells, length)) {
      throw createSizeError(key);
    }
  }

  /** Passes on the last file, if there is any row. */
  public void finish() {
    isFinished = true;
    endRow();
    if (rows.getLength() > 0) {
      endFile(Arrays.copyOf(lastKey, lastKey.length + 1));
    }
  }

  private void endRow() {
    if (!cells.tryFitLimit()) {
      throw createSizeError(lastKey);
    }
    if (!cells.isEmpty()) {
      rows.writeField(lastKey);
      cells.moveTo(rows);
    }
  }

  /** If the consumer throws, the rows remain, and the next call passes them on again. */
  private void endFile(byte[] endKey) {
    KeyRange range = KeyRange.copyOf(startKey, endKey);
    fileConsumer.accept(
        new LoadFile(
            LoadFileContent.encode(loadId, range, families, rows.getArray(), 0, rows.getLength()),
            creationTimeMicros));
    rows.truncate(0);
    startKey = endKey;
  }

  private int registerFamily(String family) {
    if (!families.contains(family)) {
      Arguments.checkRange(
          "the number of families in a load", families.size() + 1L, 1, Limits.MAX_FAMILY_COUNT);
      families.add(family);
    }
    return families.indexOf(family) + 1;
  }

  private static InvalidRequestException createSizeError(byte[] key) {
    return createRowError(
        key, "exceeds the limit of %d bytes in a load".formatted(Limits.MAX_MUTATION_BYTES));
  }

  private static InvalidRequestException createRowError(byte[] key, String problem) {
    return new InvalidRequestException("the row '%s' %s".formatted(ByteText.format(key), problem));
  }
}
