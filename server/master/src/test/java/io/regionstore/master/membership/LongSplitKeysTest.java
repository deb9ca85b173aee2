package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.master.store.MetadataFixture;
import io.regionstore.master.store.MetadataSize;
import io.regionstore.master.store.TableQuota;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongSplitKeysTest {
  private static final int KEY_BYTES = 4096;

  private final MetadataFixture fixture = new MetadataFixture();
  private final Simulation simulation = new Simulation(1);
  private final MasterTerm term =
      new MasterTerm(simulation.startProcess("master", new Settings(Map.of())).getContext(), 1);

  LongSplitKeysTest() {
    var key = new byte[KEY_BYTES];
    new Random(1).nextBytes(key);
    fixture.putRegion(
        fixture.getFirstRegion().toBuilder().setStartKey(ByteString.copyFrom(key)).build());
    fixture.state.beginTableCreation(MetadataFixture.TABLE_ID);
  }

  @Test
  void boundsMapHistoryInBytes() {
    var publisher = new MapPublisher(term.getContext(), fixture.state);

    for (int index = 0; index < 4_000; index++) {
      fixture.changeLog.clear();
      fixture.putRegion(RecordTransitions.raiseEpoch(fixture.getFirstRegion()));
      publisher.publishChanges(fixture.changeLog);
      simulation.runFor(Duration.ofMillis(1));
    }
    assertThat(publisher.createUpdate(/* mapVersion= */ 0, /* mapDigest= */ 0).getSerializedSize())
        .isLessThan(9 << 20);
  }

  @Test
  void rejectsTableAboveLimitOnAllSplitKeys() {
    var quota = new TableQuota(term, fixture.state);
    long freeBytes = (64 << 20) - KEY_BYTES;

    quota.checkCapacity("new", new MetadataSize(0, freeBytes));

    assertThatThrownBy(() -> quota.checkCapacity("new", new MetadataSize(0, freeBytes + 1)))
        .hasMessageContaining("split keys of all tables");
  }
}
