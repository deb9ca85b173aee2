package io.regionstore.fileservice.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Root has filled the disk, including its privileged blocks. The reserve file has 8 MiB. */
class ReservingDiskTest {
  private static final long PRIVILEGED_BYTES = 16 << 20;

  private final SimulatedDisk disk = new SimulatedDisk(new Random(1));
  private final ReservingDisk reservingDisk =
      new ReservingDisk(
          disk, new Settings(Map.of(FileServiceSettings.RESERVED_SPACE.key(), "32MiB")));

  @BeforeEach
  void createReserveAndFillDisk() throws IOException {
    disk.setPrivilegedBytes(PRIVILEGED_BYTES);
    disk.createFile("log");
    reservingDisk.replenishReserve();
    reservingDisk.loadReserve();
    fillDisk();
  }

  @Test
  void lendsReserveAfterRootHasTakenReleasedBlocks() throws IOException {
    for (int index = 0; index < 20; index++) {
      assertWriteFails();
      fillDisk();
    }

    assertThat(reservingDisk.lendReserve("journal")).isTrue();
    assertThat(disk.getSizeBytes("journal")).isGreaterThan(7L << 20);
  }

  @Test
  void releasesReserveAgainOnceSpaceHasReturned() throws IOException {
    assertWriteFails();
    assertThat(reservingDisk.lendReserve("journal")).isTrue();

    disk.removeCapacityLimit();
    reservingDisk.loadReserve();
    reservingDisk.replenishReserve();

    assertThat(reservingDisk.getHeldBytes()).isEqualTo(8L << 20);
  }

  /** The server never observes a free privileged block, so it releases the whole file. */
  @Test
  @Tag("expected-failure")
  void lendsReserveWhileRootTakesEachReleasedBlockAtOnce() throws IOException {
    disk.setPrivilegedBytes(0);

    for (int index = 0; index < 20; index++) {
      assertWriteFails();
    }

    assertThat(reservingDisk.lendReserve("journal")).isFalse();
    assertThat(disk.getSizeBytes(ReservingDisk.FILE_NAME)).isZero();
  }

  private void fillDisk() {
    disk.setCapacityBytes(disk.getUsedBytes() - PRIVILEGED_BYTES);
  }

  private void assertWriteFails() throws IOException {
    try (Disk.DiskFile file = reservingDisk.openFile("log")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(Disk.BLOCK_BYTES)))
          .isInstanceOf(IOException.class);
    }
  }
}
