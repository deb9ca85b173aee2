package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MeteredEventLoopTest {
  private static final long WORK_NANOS = Duration.ofMillis(200).toNanos();

  private final long startNanos = System.nanoTime();
  private final Sockets sockets = new Sockets("metered");
  private final MeteredEventLoop loop = (MeteredEventLoop) sockets.getLoop();

  @AfterEach
  void stopLoop() {
    loop.execute(sockets::shutDown);
  }

  @Test
  void countsNeitherTasksNorSocketEventsAsIdle() throws Exception {
    var accepted = new CompletableFuture<Void>();
    var binding =
        sockets.bind(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            /* usesTls= */ false,
            channel -> {
              occupyThread();
              accepted.complete(null);
            });
    try (var socket = new Socket()) {
      socket.connect(binding.sync().channel().localAddress());
      accepted.join();
    }
    loop.submit(MeteredEventLoopTest::occupyThread).get();

    long idleNanos = loop.schedule(loop::getIdleNanos, 20, TimeUnit.MILLISECONDS).get();

    assertThat(idleNanos).isBetween(1L, System.nanoTime() - startNanos - 2 * WORK_NANOS);
  }

  private static void occupyThread() {
    long endNanos = System.nanoTime() + WORK_NANOS;
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
  }
}
