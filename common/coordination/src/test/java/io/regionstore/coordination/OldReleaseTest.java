package io.regionstore.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;

class OldReleaseTest extends EnsembleFixture {
  @Test
  void rejectsSessionThatAnnouncesNoRelease() throws IOException, InterruptedException {
    formEnsemble();
    createRecord("/record");

    var client = new ZooKeeper(ensemble.getAddresses().getFirst().toString(), 30_000, _ -> {});
    try {
      assertThatThrownBy(
              () ->
                  client.create(
                      "/master", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT))
          .isInstanceOf(KeeperException.class);
    } finally {
      client.close();
    }

    assertThat(ensemble.hasRecord(0, "/master")).isFalse();
  }

  @Test
  void storesDiskEpochsInVersionThatOldReleasesReject() throws IOException {
    formEnsemble();
    byte[] content = Files.readAllBytes(ensemble.getDirectory(0).resolve(DiskEpochFile.FILE_NAME));
    assertThat(ByteBuffer.wrap(content).getInt(Integer.BYTES)).isGreaterThan(1);
  }
}
