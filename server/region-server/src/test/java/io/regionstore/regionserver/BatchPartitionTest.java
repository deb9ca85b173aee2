package io.regionstore.regionserver;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BatchPartitionTest {
  private static final Rejection OVERLOADED =
      Rejection.newBuilder().setReason(Rejection.Reason.OVERLOADED).build();

  /** The first part has the elements 0, 2 and 4, and the second has 1 and 3. */
  private final BatchPartition partition = new BatchPartition(new int[] {1, 0, 1, 0, 1});

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, OFFLINE", "INVALID_ARGUMENT, INVALID"})
  void rejectsOnlyTheRowsOfAShardThatExecutedNothing(
      ErrorCode code, Rejection.Reason expectedReason) {
    List<Rejection> rejections = mergeWithFailedSecondPart(code).getRejectionsList();

    assertThat(rejections).map(Rejection::getReason).containsExactly(expectedReason);
    assertThat(rejections.getFirst().getRowIndexesList()).containsExactly(1, 3);
  }

  @ParameterizedTest
  @EnumSource(names = {"OUTCOME_UNKNOWN", "NOT_FOUND"})
  void reportsUnknownOutcomeForAPartlyAppliedWrite(ErrorCode code) {
    assertThat(StoreException.getCode(catchThrowable(() -> mergeWithFailedSecondPart(code))))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void endsAGetAtTheFirstRowThatAShardLeftOut() {
    GetResponse first =
        createGetResponse("a", "", "")
            .addPresentRowIndexes(1)
            .addRejections(OVERLOADED.toBuilder().addRowIndexes(2))
            .build();

    assertThat(
            partition.mergeGets(
                List.of(completedFuture(first), completedFuture(createGetResponse("b").build()))))
        .isEqualTo(createGetResponse("a", "b", "").addPresentRowIndexes(2).build());
  }

  @Test
  void limitsARejectionOfAWholePartToItsKeys() {
    GetResponse rejected = createGetResponse().addRejections(OVERLOADED).build();

    assertThat(
            partition.mergeGets(
                List.of(
                    completedFuture(rejected),
                    completedFuture(createGetResponse("b", "d").build()))))
        .isEqualTo(
            createGetResponse("", "b", "", "d", "")
                .addRejections(OVERLOADED.toBuilder().addAllRowIndexes(List.of(0, 2, 4)))
                .build());
  }

  private WriteResponse mergeWithFailedSecondPart(ErrorCode code) {
    return partition.mergeWrites(
        List.of(
            completedFuture(WriteResponse.getDefaultInstance()), Futures.fail(code, "injected")));
  }

  private static GetResponse.Builder createGetResponse(String... rows) {
    return GetResponse.newBuilder()
        .addAllRows(Stream.of(rows).map(ByteString::copyFromUtf8).toList());
  }
}
