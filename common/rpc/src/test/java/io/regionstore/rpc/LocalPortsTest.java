package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LocalPortsTest {
  @Test
  void neverReservesAPortTwice() {
    IntStream ports =
        IntStream.of(1, 40, 40, 1, 63)
            .flatMap(
                portCount -> {
                  int firstPort = LocalPorts.reservePorts(portCount);
                  return IntStream.range(firstPort, firstPort + portCount);
                });
    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void keepsOnlyTheLockOfABlockBound() {
    int firstPort = LocalPorts.reserveBlock();
    System.gc();
    assertThat(LocalPorts.findBindError(firstPort - 1, firstPort)).isPresent();
    assertThat(LocalPorts.findBindError(firstPort, firstPort + 63)).isEmpty();
  }

  @Test
  void rejectsMorePortsThanABlockHas() {
    assertThatThrownBy(() -> LocalPorts.reservePorts(64)).hasMessageContaining("portCount=64");
  }
}
