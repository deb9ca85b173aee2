package io.regionstore.gatewaytest;

import io.regionstore.launcher.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureGatewayTest {
  @Test
  void servesGoogleJavaClientOverMutualTls(@TempDir Path directory) throws Exception {
    LocalCluster cluster = LocalCluster.openOrCreate(directory);
    try {
      cluster.start(
          GatewayClusters.createOptions()
              .setRegionServerCount(1)
              .setFileServerCount(3)
              .enableTls());
      try (var checks = ClientProcess.startJava(cluster, JavaClientChecks.class)) {
        checks.awaitSuccess();
      }
    } finally {
      cluster.stop();
    }
  }
}
