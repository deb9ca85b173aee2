package io.regionstore.log;

import static io.regionstore.log.DictionaryWriter.FRAGMENT_BYTES;
import static io.regionstore.log.LogFixture.listRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.ErrorCode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryDictionaryTest {
  private static final int FRAGMENT_COUNT = 3;
  private static final byte[] DICTIONARY = createRandomBytes(1);

  private final LogFixture fixture = new LogFixture(1, "1MiB");
  private final WriteAheadLog log = fixture.createLog();

  @ParameterizedTest
  @ValueSource(ints = {-5_000, -1, 0, 1, 5_000})
  void storesASimilarEntryOnce(int addedBytes) {
    // Without an entry, a segment of fragments would be deleted.
    fixture.appendOneByOne(log, 1, 10);

    fixture.await(
        CompletableFuture.allOf(
            appendStaged(createEntry(addedBytes)), appendStaged(createEntry(0))));

    assertThat(fixture.recoverLsns(0)).containsExactly(1L, 2L, 3L);
    assertThat(fixture.files.filesById.values().stream().mapToInt(file -> file.bytes.length).sum())
        .isBetween(2 * DICTIONARY.length, 2 * DICTIONARY.length + 50_000);
  }

  @Test
  void storesADifferentEntryWhole() {
    fixture.await(appendStaged(createRandomBytes(2)));

    assertThat(fixture.recoverLsns(0)).containsExactly(1L);
  }

  @Test
  void commitsOtherEntriesBetweenTheFragments() {
    CompletableFuture<Void> staged = appendStaged(createEntry(0));

    fixture.await(fixture.appendEntry(log, 10));

    assertThat(fixture.files.filesById.get(1L).bytes.length).isLessThan(2 * FRAGMENT_BYTES);
    log.truncateThrough(1);
    fixture.await(staged);
    assertThat(fixture.recoverLsns(1)).containsExactly(2L);
  }

  /** The last of these appends is that of the delta. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, FRAGMENT_COUNT})
  void replaysTheEntryWhicheverAppendFails(int appendIndex) {
    InMemoryFiles.StoredFile firstSegment = fixture.files.filesById.get(1L);
    CompletableFuture<Void> staged = appendStaged(createEntry(1));
    fixture.simulation.runUntil(
        () -> firstSegment.bytes.length >= appendIndex * FRAGMENT_BYTES, LogFixture.TIMEOUT);

    firstSegment.tearsNextAppend = true;
    fixture.await(
        CompletableFuture.allOf(
            staged, fixture.appendEntry(log, 10), appendStaged(createEntry(2))));

    assertThat(firstSegment.bytes.length / FRAGMENT_BYTES).isEqualTo(appendIndex);
    assertThat(fixture.recoverLsns(0)).isEqualTo(listRange(1, 3));
  }

  @Test
  void failsWaitingWritersOnceFenced() {
    CompletableFuture<Void> first = appendStaged(createEntry(0));
    CompletableFuture<Void> second = appendStaged(createEntry(0));
    fixture.simulation.runFor(Duration.ofNanos(100_000));

    log.abort();

    fixture.assertFailsWith(first, ErrorCode.FENCED);
    fixture.assertFailsWith(second, ErrorCode.FENCED);
  }

  @Test
  void rejectsADeltaWithARangeBeyondItsEntry() {
    ByteBuffer delta = ByteBuffer.allocate(13).putInt(4).putInt(4).putInt(1).rewind();

    assertThatThrownBy(() -> new EntryDictionary(DICTIONARY, 4).decodeDelta(delta))
        .hasMessageContaining("malformed delta");
  }

  private CompletableFuture<Void> appendStaged(byte[] entry) {
    return log.runWithDictionary(
        DICTIONARY, DICTIONARY.length, () -> fixture.appendEntry(log, entry));
  }

  /** Returns the dictionary with a longer or shorter start, and two changed bytes. */
  private static byte[] createEntry(int addedBytes) {
    byte[] tail = Arrays.copyOfRange(DICTIONARY, Math.max(0, -addedBytes), DICTIONARY.length);
    byte[] entry = new byte[DICTIONARY.length + addedBytes];
    System.arraycopy(tail, 0, entry, entry.length - tail.length, tail.length);
    entry[entry.length / 2]++;
    entry[entry.length - 1]++;
    return entry;
  }

  private static byte[] createRandomBytes(long seed) {
    byte[] bytes = new byte[FRAGMENT_COUNT * FRAGMENT_BYTES];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
