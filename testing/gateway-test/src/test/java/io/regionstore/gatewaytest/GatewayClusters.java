package io.regionstore.gatewaytest;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import java.util.List;

/** Set-up that the tests of a local cluster with a gateway share. */
final class GatewayClusters {
  private GatewayClusters() {}

  static ClusterOptions createOptions() {
    return new ClusterOptions()
        .setBasePort(LocalPorts.reserveBlock())
        .addGateway()
        // The gateway has two shards on any machine.
        .setJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=4"));
  }

  static ManagedChannel openChannel(LocalCluster cluster) {
    return openChannel(cluster, 1 << 20);
  }

  static ManagedChannel openChannel(LocalCluster cluster, int windowBytes) {
    Address gateway = cluster.findGateway().orElseThrow();
    return NettyChannelBuilder.forAddress(gateway.host(), gateway.port())
        .proxyDetector(_ -> null)
        .usePlaintext()
        .flowControlWindow(windowBytes)
        .build();
  }
}
