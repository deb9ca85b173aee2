package io.regionstore.gatewaytest;

import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.rpc.LocalPorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureGatewayTest {
  @Test
  void servesGoogleJavaClientOverMutualTls(@TempDir Path directory) throws Exception {
    LocalCluster cluster = LocalCluster.openOrCreate(directory);
    try {
      cluster.start(
          new ClusterOptions()
              .setBasePort(LocalPorts.reserveBlock())
              .setRegionServerCount(1)
              .setFileServerCount(3)
              .addGateway()
              .enableTls()
              .setJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
      try (var checks = ClientProcess.startJava(cluster, JavaClientChecks.class)) {
        checks.awaitSuccess();
      }
    } finally {
      cluster.stop();
    }
  }
}
