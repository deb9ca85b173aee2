package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.TableSchema;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The pool of large pages has 24 MB, of which another connection holds 10 MB. */
class ChangePageMemoryTest {
  private final GatewayMemory memory = new GatewayMemory(120_000_000);
  private final ChangePageMemory call = new ChangePageMemory(memory, new ConnectionUsage());
  private final AtomicInteger readCount = new AtomicInteger();
  private final PageReservation otherPage = reservePage(10_000_000);
  private final ChangeStreamPage smallPage = createPage("a", 1_000);
  private final ChangeStreamPage largePage = createPage("m", 3_000_000);

  @Test
  void chargesPageThatArrivesBetweenReads() {
    call.acquireBytes(Runnable::run, readCount::incrementAndGet);
    call.releaseUnusedBytes();

    assertThat(call.tryRetainPage(largePage)).isTrue();
    call.releaseUnusedBytes();

    assertThat(memory.largePages.getUsedBytes()).isEqualTo(19_000_000);
  }

  @Test
  void waitsWithoutMemoryForDiscardedPageAndKeepsItsBytesUntilItArrives() {
    PageReservation furtherPage = reservePage(10_000_000);
    call.acquireBytes(Runnable::run, readCount::incrementAndGet);
    assertThat(call.tryRetainPage(smallPage)).isTrue();
    assertThat(call.tryRetainPage(largePage)).isFalse();
    call.releasePage(smallPage);
    call.releaseUnusedBytes();

    call.acquireBytes(Runnable::run, readCount::incrementAndGet);
    assertThat(readCount).hasValue(1);
    assertThat(memory.largePages.getUsedBytes()).isEqualTo(20_000_000);
    furtherPage.releaseBytes();
    assertThat(readCount).hasValue(2);

    assertThat(call.tryRetainPage(smallPage)).isTrue();
    call.releasePage(smallPage);
    call.releaseUnusedBytes();
    reservePage(10_000_000).releaseBytes();
    assertThat(memory.largePages.getUsedBytes()).isGreaterThan(19_000_000);
    assertThat(call.tryRetainPage(largePage)).isTrue();
  }

  @Test
  void refusesPagesAfterItsEnd() {
    call.releaseAll();
    otherPage.releaseBytes();

    assertThat(call.tryRetainPage(smallPage)).isFalse();
    assertThat(memory.largePages.getUsedBytes()).isZero();
  }

  private PageReservation reservePage(int sizeBytes) {
    var page = new PageReservation(memory, new ConnectionUsage());
    page.acquireBytes(sizeBytes, Runnable::run, () -> {});
    return page;
  }

  private static ChangeStreamPage createPage(String startKey, int sizeBytes) {
    return new ChangeStreamPage(
        ChangeCursor.newBuilder().setStartKey(ByteString.copyFromUtf8(startKey)).build(),
        ChangeResult.newBuilder().setChanges(ByteString.copyFrom(new byte[sizeBytes])).build(),
        new Schema(TableSchema.getDefaultInstance()),
        /* wasAlone= */ true);
  }
}
