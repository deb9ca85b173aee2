package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private final FailureDetector detector = new FailureDetector(INTERVAL, Duration.ofSeconds(1), 0);
  private long nowNanos;
  private int peerCount;

  @Test
  void declaresUnresponsivePeerDeadAfterTheTimeout() {
    addPeers(3);
    assertThat(runRounds(10, peerId -> peerId == 0, _ -> false)).isEmpty();
    assertThat(runRounds(1, peerId -> peerId == 0, _ -> false)).containsExactly(0L);
    assertThat(runRounds(100, _ -> false, _ -> false)).isEmpty();
  }

  @Test
  void declaresAllShardsOfOneProcessDeadAfterThePlainTimeout() {
    peerCount = 4;
    IntStream.range(0, peerCount)
        .forEach(peerId -> detector.addPeer(peerId, "process-" + peerId / 2, /* isJoined= */ true));
    assertThat(runRounds(11, peerId -> peerId < 2, _ -> false)).containsExactly(0L, 1L);
  }

  @Test
  void extendsTimeoutOnlyOnceWithoutResponse() {
    addPeers(3);
    detector.extendTimeout(0, Duration.ofSeconds(2));
    assertThat(runRounds(30, peerId -> peerId == 0, _ -> false)).isEmpty();
    detector.extendTimeout(0, Duration.ofSeconds(2));
    assertThat(runRounds(1, peerId -> peerId == 0, _ -> false)).containsExactly(0L);
  }

  @Test
  void extendsTimeoutAfterAReplayByItsDuration() {
    addPeers(3);
    var replay = new CompletableFuture<Void>();
    detector.extendTimeoutForReplay(0, replay, Duration.ofSeconds(2));
    runRounds(6, _ -> false, _ -> false);
    replay.complete(null);
    runRounds(3, _ -> false, _ -> false);
    assertThat(runRounds(13, peerId -> peerId == 0, _ -> false)).isEmpty();
    assertThat(runRounds(1, peerId -> peerId == 0, _ -> false)).containsExactly(0L);
  }

  @Test
  void keepsExtensionWhileAnotherReplayRuns() {
    addPeers(3);
    detector.extendTimeoutForReplay(0, new CompletableFuture<>(), Duration.ofSeconds(2));
    detector.extendTimeoutForReplay(0, Futures.completedVoid(), Duration.ofSeconds(2));
    runRounds(1, _ -> false, _ -> false);
    assertThat(runRounds(29, peerId -> peerId == 0, _ -> false)).isEmpty();
    detector.extendTimeoutForReplay(0, new CompletableFuture<>(), Duration.ofSeconds(2));
    assertThat(runRounds(1, peerId -> peerId == 0, _ -> false)).containsExactly(0L);
  }

  @Test
  void waitsLongerForPeerThatHasJustSurvivedALongPause() {
    addPeers(3);
    runRounds(7, peerId -> peerId == 0, _ -> false);
    runRounds(1, _ -> false, _ -> false);
    assertThat(runRounds(20, peerId -> peerId == 0, _ -> false)).isEmpty();
    assertThat(runRounds(1, peerId -> peerId == 0, _ -> false)).containsExactly(0L);
  }

  @Test
  void forgetsSurvivedPauseAfterTenTimeouts() {
    addPeers(3);
    runRounds(7, peerId -> peerId == 0, _ -> false);
    runRounds(100, _ -> false, _ -> false);
    assertThat(runRounds(10, peerId -> peerId == 0, _ -> false)).containsExactly(0L);
  }

  @Test
  void waitsLongerForEveryPeerAfterMostHaveSurvivedAPause() {
    addPeers(3);
    runRounds(5, peerId -> peerId > 0, _ -> false);
    runRounds(1, _ -> false, _ -> false);
    assertThat(runRounds(33, peerId -> peerId == 0, _ -> false)).isEmpty();
    assertThat(runRounds(1, peerId -> peerId == 0, _ -> false)).containsExactly(0L);
  }

  @Test
  void toleratesLogStallAndTotalOutageLongerAfterMostPeersHaveSurvivedAPause() {
    addPeers(3);
    runRounds(5, _ -> true, _ -> false);
    assertThat(runRounds(20, _ -> false, peerId -> peerId == 0)).isEmpty();
    runRounds(33, _ -> true, _ -> false);
    assertThat(detector.areAllUnresponsive(Duration.ZERO)).isFalse();
    runRounds(1, _ -> true, _ -> false);
    assertThat(detector.areAllUnresponsive(Duration.ZERO)).isTrue();
  }

  @Test
  void discountsItsOwnPause() {
    addPeers(1);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(runRounds(5, _ -> true, _ -> false)).isEmpty();
  }

  @Test
  void waitsTenTimesAsLongWhenAllAreUnresponsive() {
    addPeers(5);
    assertThat(runRounds(100, _ -> true, _ -> false)).isEmpty();
    assertThat(detector.areAllUnresponsive(Duration.ZERO)).isTrue();
    assertThat(runRounds(1, _ -> true, _ -> false)).hasSize(5);
  }

  @Test
  void doesNotSlowDownForOneMachineOfLargeCluster() {
    addPeers(600);
    assertThat(runRounds(11, peerId -> peerId < 12, _ -> false)).hasSize(12);
  }

  @Test
  void declaresPeerDeadIfOnlyItsLogIsStalled() {
    addPeers(3);
    assertThat(runRounds(11, _ -> false, peerId -> peerId == 2)).containsExactly(2L);
  }

  @Test
  void toleratesSharedStallAndItsUnevenEnd() {
    addPeers(3);
    assertThat(runRounds(300, _ -> false, _ -> true)).isEmpty();
    assertThat(runRounds(5, _ -> false, peerId -> peerId == 2)).isEmpty();
  }

  @Test
  void givesJoiningPeerLongerTimeout() {
    detector.addPeer(9, "process-9", /* isJoined= */ false);
    assertThat(runRounds(100, _ -> false, _ -> false)).isEmpty();
    assertThat(detector.isHealthy(9)).isFalse();
    assertThat(runRounds(1, _ -> false, _ -> false)).containsExactly(9L);
  }

  private void addPeers(int count) {
    peerCount = count;
    IntStream.range(0, count)
        .forEach(peerId -> detector.addPeer(peerId, "process-" + peerId, /* isJoined= */ true));
  }

  private List<Long> runRounds(
      int roundCount, LongPredicate isUnresponsive, LongPredicate isStalled) {
    var failedIds = new ArrayList<Long>();
    for (int round = 0; round < roundCount; round++) {
      for (long peerId = 0; peerId < peerCount; peerId++) {
        if (!isUnresponsive.test(peerId)) {
          detector.recordResponse(peerId, Duration.ofSeconds(isStalled.test(peerId) ? 1 : 0));
        }
      }
      nowNanos += INTERVAL.toNanos();
      detector.detectFailures(nowNanos).forEach(verdict -> failedIds.add(verdict.peerId()));
    }
    return failedIds;
  }
}
