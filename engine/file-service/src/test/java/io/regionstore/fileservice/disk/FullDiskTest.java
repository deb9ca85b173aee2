package io.regionstore.fileservice.disk;

import io.regionstore.fileservice.OpenSegmentFixture;
import org.junit.jupiter.api.Test;

class FullDiskTest extends OpenSegmentFixture {
  @Test
  void fencesReplicaWithEmptyRelocationFileOnFullDisk() {
    owner.process().kill();
    first.restartAfter(
        () -> {
          first.disk.createFile(new ReplicaName(fileId, 1, 0, false).toString());
          first.disk.setCapacityBytes(first.disk.getUsedBytes());
        });
    second.restartAfter(() -> {});

    assertRecoversWithin(PROMPT_RECOVERY);
    cluster.assertReplica(cluster.startClient(), first, fileId, CONTENT);
  }
}
