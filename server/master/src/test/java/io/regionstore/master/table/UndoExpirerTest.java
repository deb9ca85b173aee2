package io.regionstore.master.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.FileServerSummary.State;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndoExpirerTest {
  @Test
  void countsSpaceOfFileServerThatIsDown() {
    assertThat(isSpaceLowWith(createServer("d", "d", State.UNREACHABLE, false))).isFalse();
    assertThat(isSpaceLowWith(createServer("d", "", State.UNREACHABLE, false))).isFalse();
    assertThat(isSpaceLowWith(createServer("d", "d", State.DISK_FAILED, false))).isFalse();
  }

  @Test
  void reportsLowSpaceIfFewerThanThreeDomainsHaveSpace() {
    assertThat(isSpaceLowWith(createServer("d", "d", State.SERVING, true))).isTrue();
    assertThat(isSpaceLowWith(createServer("d", "c", State.SERVING, false))).isTrue();
    assertThat(isSpaceLowWith(createServer("d", "d", State.DECOMMISSIONING, false))).isTrue();
  }

  private static boolean isSpaceLowWith(FileServerSummary fourthServer) {
    return UndoExpirer.isSpaceLow(
        List.of(
            createServer("a", "a", State.SERVING, true),
            createServer("b", "b", State.SERVING, false),
            createServer("c", "c", State.SERVING, false),
            fourthServer));
  }

  private static FileServerSummary createServer(
      String name, String failureDomain, State state, boolean isSpaceLow) {
    return new FileServerSummary(name, name + ":1", failureDomain, state, 0, 0, isSpaceLow);
  }
}
