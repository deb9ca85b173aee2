package io.regionstore.fileservice.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.wire.ServerRecord;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The format version of a server's record, which keeps an older release off that server's disk. */
class ServerRecordVersionTest {
  /** The only version that release 0.1.0, which has no journal, accepts. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Catalog catalog = cluster.startClient().files().getCatalog();
  private final Node node = cluster.nodes.getFirst();

  @Test
  void raisesVersionOfFirstReleaseBeforeServing() {
    killAndSetFormatVersion(FIRST_FORMAT_VERSION);

    cluster.await(node.beginStart());

    ServerRecord record = readRecord().value();
    assertThat(record.getFormatVersion()).isGreaterThan(FIRST_FORMAT_VERSION);
    assertThat(record.getFirstCurrentIncarnation()).isEqualTo(1);
  }

  @Test
  void doesNotStartWithNewerVersion() {
    int newerVersion = readRecord().value().getFormatVersion() + 1;
    killAndSetFormatVersion(newerVersion);

    assertThat(cluster.awaitFailure(node.beginStart()))
        .hasMessageContaining("unsupported formatVersion=" + newerVersion);
  }

  private void killAndSetFormatVersion(int formatVersion) {
    node.process.kill();
    cluster.runForSeconds(1);
    Versioned<ServerRecord> stored = readRecord();
    ServerRecord updated = stored.value().toBuilder().setFormatVersion(formatVersion).build();
    cluster.await(catalog.replaceServer(node.name, Optional.of(stored), updated));
  }

  private Versioned<ServerRecord> readRecord() {
    return cluster.await(catalog.readServer(node.name)).orElseThrow();
  }
}
