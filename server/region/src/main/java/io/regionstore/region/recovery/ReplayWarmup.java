package io.regionstore.region.recovery;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.LogEntry;
import io.regionstore.region.core.ReplayMemory;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.StorageEngine;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Replays generated log entries into memtables that are then released, so that the JIT has compiled
 * the per-row code before a range waits for it. See journal/decisions/recovery-time.md.
 */
public final class ReplayWarmup {
  private static final int ROUND_COUNT = 8;
  private static final int ENTRIES_PER_ROUND = 500;
  private static final int ROWS_PER_ENTRY = 25;
  private static final int REGION_COUNT = 4;
  private static final int KEY_COUNT = 20_000;
  private static final int MAX_VALUE_BYTES = 128;
  private static final int TABLE_ID = 1;
  private static final int FAMILY_ID = 1;
  private static final TableSchema SCHEMA =
      TableSchema.newBuilder()
          .setTableId(TABLE_ID)
          .addFamilies(FamilySchema.newBuilder().setFamilyId(FAMILY_ID))
          .build();

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteWriter entry = new ByteWriter(0);
  private final ByteWriter mutations = new ByteWriter(0);
  private long operationTimeNanos;

  private ReplayWarmup() {}

  /** Runs on the calling thread. */
  public static void replayGeneratedEntries(StorageEngine engine) {
    var warmup = new ReplayWarmup();
    for (int round = 0; round < ROUND_COUNT; round++) {
      warmup.runRound(engine);
    }
  }

  private void runRound(StorageEngine engine) {
    var memory = new ReplayMemory();
    List<EntryRouter.Target> targets =
        IntStream.range(0, REGION_COUNT)
            .mapToObj(
                index ->
                    createTarget(index, new RecoveryBuffer(engine, SCHEMA, memory, Runnable::run)))
            .toList();
    var router = new EntryRouter(targets, Futures::completedVoid, _ -> {});
    for (int lsn = 1; lsn <= ENTRIES_PER_ROUND; lsn++) {
      LogEntry.begin(entry, TABLE_ID);
      for (int row = 0; row < ROWS_PER_ENTRY; row++) {
        writeRow();
      }
      router.accept(lsn, entry.getArray(), 0, entry.getLength());
    }
    targets.forEach(target -> target.buffer().drainEntries().join());
    targets.forEach(target -> target.buffer().getMemtable().release());
  }

  /** As in a real replay, some rows lie between the regions or before their redo points. */
  private static EntryRouter.Target createTarget(int index, RecoveryBuffer buffer) {
    int startIndex = KEY_COUNT / REGION_COUNT * index;
    var range =
        new KeyRange(
            ByteString.copyFrom(createKey(startIndex + KEY_COUNT / 100)),
            ByteString.copyFrom(createKey(startIndex + KEY_COUNT / REGION_COUNT)));
    return new EntryRouter.Target(TABLE_ID, range, index, buffer);
  }

  /** Some keys are written often, and some rows have two cells. */
  private void writeRow() {
    mutations.truncate(0);
    int cellCount = random.nextInt(1, 3);
    for (byte qualifier = 0; qualifier < cellCount; qualifier++) {
      PackedMutations.writeSetCell(
          mutations,
          FAMILY_ID,
          new byte[] {qualifier},
          ++operationTimeNanos,
          new byte[random.nextInt(MAX_VALUE_BYTES * 2)]);
    }
    int keyIndex = random.nextInt(random.nextInt(20) == 0 ? KEY_COUNT / 90 : KEY_COUNT);
    RowEntryCursor.writeEntry(
        entry,
        createKey(keyIndex),
        /* clientId= */ random.nextInt(1, 3),
        operationTimeNanos - random.nextInt(100),
        new byte[0],
        mutations);
  }

  /** Keys differ in length, and share prefixes of different lengths. */
  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES + index % 24).putInt(index).array();
  }
}
