package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A leader resigns when the lower 32 bits of its zxid are used up. */
@Isolated
class ZxidRolloverTest extends EnsembleFixture {
  /** ZooKeeper starts the counter of every epoch at this value. */
  private static final String INITIAL_ZXID_PROPERTY = "zookeeper.testingonly.initialZxid";

  private static final int TRANSACTIONS_PER_EPOCH = 25;
  private static final int WRITER_COUNT = 16;
  private static final int WRITES_PER_WRITER = 100;

  @BeforeEach
  void shortenEpochs() {
    System.setProperty(INITIAL_ZXID_PROPERTY, Long.toString(0xffff_ffffL - TRANSACTIONS_PER_EPOCH));
  }

  @AfterEach
  void restoreEpochLength() {
    System.clearProperty(INITIAL_ZXID_PROPERTY);
  }

  @Test
  void keepsEveryWriteAndAllDataAcrossRolloversUnderLoad() {
    formEnsemble();
    List<String> paths =
        IntStream.range(0, WRITER_COUNT).mapToObj(index -> "/counter-" + index).toList();

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      paths.stream()
          .map(path -> CompletableFuture.runAsync(() -> incrementVersions(path), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertRecovered(paths.getLast());
    // One transaction can have a write of every writer.
    assertThat(ZxidUtils.getEpochFromZxid(ensemble.getTree(0).getLastAppliedZxid()))
        .isGreaterThan(WRITES_PER_WRITER / TRANSACTIONS_PER_EPOCH);
    ensemble.stopMembers(0, 1, 2);
    ensemble.startMembers(0, 1, 2);
    assertRecovered(paths.getLast());
    assertThat(paths).map(this::readVersion).containsOnly(WRITES_PER_WRITER);
  }

  /** The retry of a write that took effect conflicts, so each version is written once. */
  private void incrementVersions(String path) {
    createRecord(path);
    for (int version = 0; version < WRITES_PER_WRITER; version++) {
      int expectedVersion = version;
      ensemble.callUntilDefinite(store -> store.compareAndSet(path, expectedVersion, new byte[1]));
      assertThat(readVersion(path)).isEqualTo(version + 1);
    }
  }

  private int readVersion(String path) {
    return ensemble
        .callUntilDefinite(store -> store.read(path))
        .map(VersionedRecord::version)
        .orElseThrow();
  }
}
