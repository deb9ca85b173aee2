package io.regionstore.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.client.SealDecision.Response;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the decision in every state of a small model that has at most one faulty disk. */
class SealDecisionTest {
  private static final int MAX_LENGTH = 2;

  private enum Condition {
    RUNNING,
    RESTARTED,
    ABSENT,
    UNDETECTED_ROLLBACK,
    DETECTED_ROLLBACK,
    DAMAGED,
    DECLARED_LOST;

    boolean hasFaultyDisk() {
      return this != RUNNING && this != RESTARTED && this != ABSENT;
    }

    boolean isResponsive() {
      return this != ABSENT && this != DECLARED_LOST;
    }
  }

  private enum FinalLengthSource {
    NONE,
    WRITER,
    SHUTDOWN
  }

  private record ReplicaState(int syncedLength, Condition condition, FinalLengthSource source) {}

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void neverDecidesBelowAcknowledgedLength(int replicaCount) {
    assertThat(
            generateStates(replicaCount)
                .filter(it -> decideLength(it).orElse(MAX_LENGTH) < getAcknowledgedLength(it))
                .findFirst())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void decidesUnlessServerIsAbsent(int replicaCount) {
    assertThat(
            generateStates(replicaCount)
                .filter(state -> state.stream().noneMatch(it -> it.condition() == Condition.ABSENT))
                .filter(state -> decideLength(state).isEmpty())
                .findFirst())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void neverOmitsAcknowledgedTail(int replicaCount) {
    for (int length : List.of(1, MAX_LENGTH)) {
      assertThat(
              generateStates(replicaCount)
                  .filter(
                      state ->
                          createDecision(state).decideShorterLength(length).orElse(MAX_LENGTH)
                              < getAcknowledgedLength(state))
                  .findFirst())
          .isEmpty();
    }
  }

  private static Stream<List<ReplicaState>> generateStates(int replicaCount) {
    if (replicaCount == 0) {
      return Stream.of(List.of());
    }
    var options = new ArrayList<ReplicaState>();
    for (int length = 0; length <= MAX_LENGTH; length++) {
      for (Condition condition : Condition.values()) {
        for (FinalLengthSource source : FinalLengthSource.values()) {
          options.add(new ReplicaState(length, condition, source));
        }
      }
    }
    return generateStates(replicaCount - 1)
        .flatMap(
            state ->
                options.stream().map(it -> Stream.concat(state.stream(), Stream.of(it)).toList()))
        .filter(state -> state.stream().filter(it -> it.condition().hasFaultyDisk()).count() <= 1);
  }

  private static int getAcknowledgedLength(List<ReplicaState> state) {
    return state.stream().map(ReplicaState::syncedLength).sorted().toList().get(state.size() - 2);
  }

  private static OptionalLong decideLength(List<ReplicaState> state) {
    return createDecision(state).decideLength();
  }

  private static SealDecision createDecision(List<ReplicaState> state) {
    var locations = new ArrayList<ReplicaLocation>();
    var responses = new ArrayList<Response>();
    var lostServerNames = new HashSet<String>();
    for (ReplicaState replica : state) {
      var location = ReplicaLocation.newBuilder().setServerName("server-" + locations.size());
      switch (replica.source()) {
        case NONE -> {}
        case WRITER -> location.setFinalLength(getAcknowledgedLength(state));
        case SHUTDOWN -> location.setFinalLength(replica.syncedLength());
      }
      locations.add(location.build());
      if (replica.condition().isResponsive()) {
        responses.add(createResponse(location.build(), replica));
      } else if (replica.condition() == Condition.DECLARED_LOST) {
        lostServerNames.add(location.getServerName());
      }
    }
    return new SealDecision(locations, responses, lostServerNames);
  }

  private static Response createResponse(ReplicaLocation location, ReplicaState replica) {
    Condition condition = replica.condition();
    return new Response(
        location,
        ServerStatus.newBuilder()
            .setIncarnation(condition == Condition.RUNNING ? 0 : 1)
            .setFirstCurrentIncarnation(condition == Condition.DETECTED_ROLLBACK ? 1 : 0)
            .build(),
        ReplicaSummary.newBuilder()
            .setLength(condition.hasFaultyDisk() ? 0 : replica.syncedLength())
            .setIsDamaged(condition == Condition.DAMAGED)
            .build());
  }
}
