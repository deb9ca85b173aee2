package io.regionstore.faulttest.injection;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.disk.LocalDisk;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyDiskTest {
  @Test
  void powerLossDropsUnsyncedBlocksAndKeepsSyncedOnes(@TempDir Path root) throws IOException {
    var outcomes = new HashSet<List<Byte>>();
    for (int seed = 0; seed < 20; seed++) {
      Path directory = root.resolve("disk-" + seed);
      try (LocalDisk localDisk = LocalDisk.open(directory)) {
        var disk = new FaultyDisk(localDisk, directory, _ -> OptionalLong.empty());
        disk.createFile("file");
        disk.syncDirectory();
        try (DiskFile file = disk.openFile("file")) {
          file.write(0, createBlock(disk, 1));
          file.sync();
          file.write(Disk.BLOCK_BYTES, createBlock(disk, 2));
        }
        disk.losePower(new SplittableRandom(seed));
      }
      byte[] content = Files.readAllBytes(directory.resolve("file"));
      outcomes.add(
          IntStream.range(0, content.length / Disk.BLOCK_BYTES)
              .mapToObj(block -> content[block * Disk.BLOCK_BYTES])
              .toList());
    }
    assertThat(outcomes).map(List::toString).containsExactlyInAnyOrder("[1]", "[1, 0]", "[1, 2]");
  }

  private static ByteBuffer createBlock(Disk disk, int firstByte) {
    return disk.getTransferBuffer().limit(Disk.BLOCK_BYTES).put(0, (byte) firstByte);
  }
}
