package io.regionstore.faulttest.injection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.rpc.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class CoordinatorProxyTest {
  private static final Address OWN_ADDRESS = new Address("127.0.0.1", 1);

  @Test
  void holdsBytesInOneDirectionUntilThePartitionEnds() throws IOException {
    try (var quorumPort = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      var peer = new Address("127.0.0.1", quorumPort.getLocalPort() - 1);
      var plan = new AtomicReference<>(FaultPlan.NONE);
      Proxy proxy =
          new CoordinatorProxy(OWN_ADDRESS, List.of(peer), plan::get)
              .select(URI.create("socket://127.0.0.1:" + quorumPort.getLocalPort()))
              .getFirst();
      try (var caller = new Socket(proxy)) {
        caller.connect(quorumPort.getLocalSocketAddress());
        try (Socket callee = quorumPort.accept()) {
          var link =
              new FaultPlan.Link(
                  OWN_ADDRESS.toString(), peer.toString(), FaultPlan.PARTITION_DELAY_MILLIS);
          plan.set(FaultPlan.NONE.withLinks(List.of(link)));

          caller.getOutputStream().write(1);
          callee.getOutputStream().write(2);

          assertThat(caller.getInputStream().read()).isEqualTo(2);
          callee.setSoTimeout(100);
          assertThatThrownBy(callee.getInputStream()::read)
              .isInstanceOf(SocketTimeoutException.class);
          plan.set(FaultPlan.NONE);
          callee.setSoTimeout(0);
          assertThat(callee.getInputStream().read()).isEqualTo(1);
        }
      }
    }
  }
}
