package io.regionstore.master.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackupJobMemoryTest {
  private static final int MAX_FILE_COUNT = 8_000;

  private final Simulation simulation = new Simulation(1);
  private final BackupJobMemory memory =
      new BackupJobMemory(
          simulation
              .startProcess("master", new Settings(Map.of()))
              .getContext()
              .environment()
              .getEventLoop(),
          3_000L * MAX_FILE_COUNT);

  @Test
  void smallJobPassesWaitingLargeJob() {
    assertThat(acquireShare(createShare(4))).isCompleted();
    CompletableFuture<Void> largeJob = acquireShare(createShare(MAX_FILE_COUNT));

    assertThat(acquireShare(createShare(1))).isCompleted();
    assertThat(largeJob).isNotDone();
  }

  @Test
  void jobAboveHalfOfLimitRunsBesideSmallJob() {
    assertThat(acquireShare(createShare(4))).isCompleted();

    assertThat(acquireShare(createShare(MAX_FILE_COUNT / 2 + 1))).isCompleted();
  }

  private BackupJobMemory.Share createShare(int fileCount) {
    BackupJobMemory.Share share = memory.new Share();
    while (share.getMaxFileCount() < fileCount) {
      assertThat(share.tryEnlarge()).isTrue();
    }
    return share;
  }

  private CompletableFuture<Void> acquireShare(BackupJobMemory.Share share) {
    CompletableFuture<Void> grant = share.acquire(() -> false);
    simulation.runFor(Duration.ofSeconds(1));
    return grant;
  }
}
