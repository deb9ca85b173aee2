package io.regionstore.gateway;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.BatchResult;
import io.regionstore.client.GatewayClient;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RowFailure;
import io.regionstore.client.RowMutation;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One call of {@code MutateRows}. Every entry gets its own status, also an invalid one. */
final class MutateRowsCall {
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** Keeps a response below gRPC's default limit of 4 MiB, even if every entry has a message. */
  private static final int ENTRIES_PER_RESPONSE = 500;

  private static final Set<ErrorCode> TABLE_ERROR_CODES =
      Set.of(ErrorCode.NOT_FOUND, ErrorCode.PERMISSION_DENIED, ErrorCode.UNAUTHENTICATED);

  private final com.google.rpc.Status[] statuses;
  private final List<RowMutation> mutations;

  /** The index in the request of each element of {@link #mutations}. */
  private final int[] entryIndexes;

  private MutateRowsCall(MutateRowsRequest request) {
    int entryCount = request.getEntriesCount();
    if (entryCount < 1 || entryCount > MAX_ENTRY_COUNT) {
      throw Statuses.createInvalidArgument(
          "the request has %d entries, expected 1 to %d".formatted(entryCount, MAX_ENTRY_COUNT));
    }
    DataMessages.checkMutationCount(
        request.getEntriesList().stream()
            .mapToLong(MutateRowsRequest.Entry::getMutationsCount)
            .sum(),
        1);
    statuses = new com.google.rpc.Status[entryCount];
    Arrays.fill(statuses, com.google.rpc.Status.getDefaultInstance());
    mutations = new ArrayList<>(entryCount);
    entryIndexes = new int[entryCount];
    for (int index = 0; index < entryCount; index++) {
      MutateRowsRequest.Entry entry = request.getEntries(index);
      try {
        entryIndexes[mutations.size()] = index;
        mutations.add(DataMessages.decodeMutations(entry.getRowKey(), entry.getMutationsList()));
      } catch (StoreException | StatusRuntimeException failure) {
        recordFailure(index, failure);
      }
    }
  }

  static CompletableFuture<List<MutateRowsResponse>> applyEntries(
      GatewayClient client, AsyncTable table, MutateRowsRequest request) {
    var call = new MutateRowsCall(request);
    if (call.mutations.isEmpty()) {
      // No entry reaches a server, but the table must exist and be visible to the caller.
      return Calls.callAdmin(client, admin -> admin.describeTable(table.getName()))
          .thenApply(_ -> call.encodeResponses(new BatchResult(0, List.of())));
    }
    return Calls.cancelWithCall(table.mutateBatch(call.mutations)).thenApply(call::encodeResponses);
  }

  private List<MutateRowsResponse> encodeResponses(BatchResult result) {
    checkTableAccess(result);
    result
        .failures()
        .forEach(failure -> recordFailure(entryIndexes[(int) failure.index()], failure.cause()));
    var responses = new ArrayList<MutateRowsResponse>();
    for (int start = 0; start < statuses.length; start += ENTRIES_PER_RESPONSE) {
      var response = MutateRowsResponse.newBuilder();
      for (int index = start;
          index < Math.min(statuses.length, start + ENTRIES_PER_RESPONSE);
          index++) {
        response.addEntries(
            MutateRowsResponse.Entry.newBuilder().setIndex(index).setStatus(statuses[index]));
      }
      responses.add(response.build());
    }
    return responses;
  }

  /** Fails the whole call if it has had no effect, and its table is missing or denied. */
  private void checkTableAccess(BatchResult result) {
    if (result.failures().size() == mutations.size()
        && result.failures().stream()
            .allMatch(failure -> failure.cause() instanceof InvalidRequestException)) {
      for (RowFailure failure : result.failures()) {
        if (TABLE_ERROR_CODES.contains(failure.cause().getCode())) {
          throw failure.cause();
        }
      }
    }
  }

  private void recordFailure(int entryIndex, Throwable failure) {
    Status status = Statuses.convertFailure(failure);
    statuses[entryIndex] =
        com.google.rpc.Status.newBuilder()
            .setCode(status.getCode().value())
            .setMessage(Objects.requireNonNullElse(status.getDescription(), ""))
            .build();
  }
}
