package io.regionstore.fileservice.disk;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The disk format under torn writes and corruption. */
class ReplicaPagesTest {
  private static final String NAME = "replica";
  private static final int SEED_COUNT = 300;

  @Test
  void keepsSyncedCommitsWhenLaterOneIsTorn() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var sample = new Sample(seed);
      Extent synced = sample.commitRandomLengths();
      sample.disk.losePowerAtNextSync(() -> {});
      assertThatThrownBy(() -> sample.commit(synced, 30_000)).isInstanceOf(IOException.class);

      Extent recovered = sample.pages.recoverExtent();

      assertThat(recovered.isDamaged()).as("damage with seed=%d", seed).isFalse();
      assertThat(recovered.length()).isGreaterThanOrEqualTo(synced.length());
      sample.assertContent(recovered);
      // Recovery extends the replica over the torn pages, and past its summary.
      Extent extended = sample.commit(recovered, 1000);
      sample.disk.losePower();
      Extent rescanned = sample.pages.recoverExtent();
      assertThat(rescanned.isDamaged()).isFalse();
      assertThat(rescanned.length()).isGreaterThanOrEqualTo(extended.length());
      sample.assertContent(rescanned);
    }
  }

  @Test
  void reportsAnyCorruptByteBeforeTheLastCommitAsDamage() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var sample = new Sample(seed);
      Extent earlier = sample.commitRandomLengths();
      Extent extent = sample.commit(earlier, 1);
      sample.disk.corruptByte(
          NAME, sample.random.nextLong(Page.BYTES, (long) earlier.pageCount() * Page.BYTES));

      assertThat(sample.pages.recoverExtent()).isEqualTo(extent.withDamage());
      assertThatThrownBy(() -> sample.assertContent(extent)).hasMessageContaining("checksum");
    }
  }

  @Test
  void growsFileInStepsAndRecoversOnlyCommittedPages() throws IOException {
    var sample = new Sample(1);
    Extent extent = Extent.EMPTY;
    int allocatedPageCount = 0;
    var fileSizes = new TreeSet<Long>();
    for (int commitIndex = 0; commitIndex < 200; commitIndex++) {
      allocatedPageCount =
          sample.pages.preallocatePages(extent, extent.pageCount() + 1, allocatedPageCount);
      extent = sample.commit(extent, 600);
      fileSizes.add(sample.pages.file().getSizeBytes());
    }
    sample.disk.losePower();

    // A step is at most the simulated disk's small transfer buffer.
    assertThat(fileSizes).hasSizeLessThan(50);
    assertThat(sample.pages.recoverExtent()).isEqualTo(extent);
    sample.assertContent(extent);
  }

  @Test
  void ignoresCorruptSummary() throws IOException {
    var sample = new Sample(1);
    Extent extent = sample.commitRandomLengths();
    sample.pages.writeSummary(extent);
    sample.disk.corruptByte(NAME, 31);

    assertThat(sample.pages.recoverExtent()).isEqualTo(extent);
  }

  @Test
  void syncsWhatKilledProcessLeftUnsyncedBeforeReportingIt() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      var sample = new Sample(seed);
      ByteBuffer page = ByteBuffer.allocate(Page.BYTES);
      new Page(1, 1, 1, 0, 10).encode(page, 0);
      sample.pages.file().write(Page.BYTES, page);
      Extent reported = sample.pages.recoverExtent();
      sample.disk.losePower();

      assertThat(sample.pages.recoverExtent()).isEqualTo(reported).isNotEqualTo(Extent.EMPTY);
    }
  }

  private static final class Sample {
    final RandomGenerator random;
    final SimulatedDisk disk;
    final ReplicaPages pages;
    final byte[] content;

    Sample(long seed) throws IOException {
      random = new SplittableRandom(seed);
      content = createContent(seed, 200_000);
      disk = new SimulatedDisk(random);
      disk.createFile(NAME);
      disk.syncDirectory();
      pages = new ReplicaPages(disk, disk.openFile(NAME), 1);
    }

    Extent commitRandomLengths() throws IOException {
      Extent extent = Extent.EMPTY;
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        extent = commit(extent, random.nextInt(1, 15_000));
      }
      return extent;
    }

    Extent commit(Extent extent, int length) throws IOException {
      int offset = (int) extent.length();
      return pages.commit(extent, List.of(ByteBuffer.wrap(content, offset, length)));
    }

    void assertContent(Extent extent) throws IOException {
      int length = (int) extent.length();
      assertThat(pages.read(extent, 0, length)).isEqualTo(Arrays.copyOf(content, length));
    }
  }
}
