package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.rpc.NettyRuntime;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LoopPinnerTest {
  @Test
  void rejectsACpuOnWhichTheProcessMayNotRun() {
    int cpu = SystemCalls.getAffinity().length();
    try (NettyRuntime runtime = NettyRuntime.create("test", 1, 1)) {
      assertThatThrownBy(() -> LoopPinner.start(runtime.getEnvironment().getEventLoop(), cpu))
          .hasMessageStartingWith("server.event-loop-cpu=" + cpu + " must be one of");
    }
  }

  @Test
  void changesTheAffinityOfOneThread() {
    BitSet allCpus = SystemCalls.getAffinity();
    var lastCpu = new BitSet();
    lastCpu.set(allCpus.length() - 1);

    BitSet affinity =
        CompletableFuture.supplyAsync(
                () -> {
                  SystemCalls.setAffinity(SystemCalls.getThreadId(), lastCpu);
                  return SystemCalls.getAffinity();
                },
                Thread.ofPlatform()::start)
            .join();

    assertThat(affinity).isEqualTo(lastCpu);
    assertThat(SystemCalls.getAffinity()).isEqualTo(allCpus);
  }
}
