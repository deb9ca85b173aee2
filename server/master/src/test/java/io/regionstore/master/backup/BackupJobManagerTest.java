package io.regionstore.master.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.master.TestCluster;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackupJobManagerTest {
  @Test
  void storesNoJobBeforeUpgradeIsFinalized() {
    var cluster = new TestCluster(1, 1, Map.of());
    cluster.features = new FeatureGate(Feature.BASE_LEVEL);
    for (String name : List.of("master-0", "master-1")) {
      cluster.stop(name);
      cluster.start(name);
    }
    BackupJobSpec spec =
        BackupJobSpec.newBuilder()
            .setJobId(1)
            .setKind(BackupJobSpec.Kind.VERIFY)
            .setLocation("s3://backups")
            .setParallelism(1)
            .build();

    assertThatThrownBy(() -> cluster.callMaster(BackupMethods.START_JOB, spec))
        .hasMessageContaining("upgrade finalize");

    assertThat(
            cluster.callMaster(BackupMethods.LIST_JOBS, Empty.getDefaultInstance()).getJobsList())
        .isEmpty();
  }
}
