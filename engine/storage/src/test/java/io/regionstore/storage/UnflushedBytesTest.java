package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.row.ChangeHeaders;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The space for a spill is reserved by the engine's count of unflushed bytes. */
final class UnflushedBytesTest {
  @Test
  void coversStoreFileAndChangeFile() {
    var fixture =
        new EngineFixture(1, TestData.createSchema(0, TestData.limitVersions(1)), Map.of());
    var memtable = (ArenaMemtable) fixture.engine.createMemtable();
    var random = new Random(1);
    var value = new byte[4_000];
    var entry = new RowEntryCursor();
    for (int index = 1; index <= 300; index++) {
      random.nextBytes(value);
      var mutations = new ByteWriter(0);
      PackedMutations.writeSetCell(mutations, 1, new byte[0], 1, value);
      var log = new ByteWriter(0);
      RowEntryCursor.writeEntry(
          log,
          TestData.toBytes("row-" + index),
          RowEntryCursor.NO_CLIENT_ID,
          0,
          new byte[0],
          mutations);
      entry.reset(log.getArray(), 0, log.getLength());
      entry.advance();
      ChangeHeaders.insertHeader(log, entry, /* position= */ index, /* streamId= */ 1);
      entry.reset(log.getArray(), 0, log.getLength());
      entry.advance();
      memtable.addEntry(entry, index, fixture.schema);
    }
    long unflushedBytes = fixture.engine.getUnflushedBytes();

    JobOutput output =
        fixture
            .await(
                fixture.startFlush(
                    List.of(new FlushInput(fixture.schema, KeyRange.ALL, List.of(memtable)))))
            .getFirst();

    assertThat(output.streamAllFiles().mapToLong(FileReference::getFileSizeBytes).sum())
        .isBetween(2_400_000L, unflushedBytes);
    memtable.release();
    assertThat(fixture.engine.getUnflushedBytes()).isZero();
  }
}
