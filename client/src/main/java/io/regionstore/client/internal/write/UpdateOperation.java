package io.regionstore.client.internal.write;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.Condition;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.Row;
import io.regionstore.client.RowUpdate;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.OperationIdGenerator.OperationId;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.CheckAndMutate;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ModifyRule;
import io.regionstore.protocol.ReadModifyWrite;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.UpdateResponse;
import io.regionstore.rpc.Address;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** A check-and-mutate or a read-modify-write of one row, with a result of type {@code T}. */
public final class UpdateOperation<T> extends Operation {
  private final TableRouter router;
  private final BiConsumer<Schema, UpdateRequest.Builder> updateEncoder;
  private final BiFunction<Schema, ByteString, T> resultDecoder;
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private UpdateOperation(
      TableRouter router,
      byte[] key,
      CallerScope scope,
      BiConsumer<Schema, UpdateRequest.Builder> updateEncoder,
      BiFunction<Schema, ByteString, T> resultDecoder) {
    super(key, /* isReverse= */ false, scope);
    this.router = router;
    this.updateEncoder = updateEncoder;
    this.resultDecoder = resultDecoder;
  }

  public static CompletableFuture<Boolean> startCheckAndMutate(
      TableRouter router,
      Condition condition,
      MutationSnapshot ifTrue,
      MutationSnapshot ifFalse,
      CallerScope scope) {
    if (!Arrays.equals(ifTrue.key(), ifFalse.key())) {
      throw new InvalidRequestException(
          "ifTrue is for row '%s' and ifFalse for row '%s', expected the same row"
              .formatted(ByteText.format(ifTrue.key()), ByteText.format(ifFalse.key())));
    }
    // The protocol has no negation, so the branches and the result are swapped instead.
    MutationSnapshot ifMatched = condition.isNegated ? ifFalse : ifTrue;
    MutationSnapshot ifUnmatched = condition.isNegated ? ifTrue : ifFalse;
    return new UpdateOperation<Boolean>(
            router,
            ifTrue.key(),
            scope,
            (schema, request) ->
                request.setCheckAndMutate(
                    encodeCondition(schema, condition)
                        .setMutationsIfTrue(encodeMutations(schema, ifMatched))
                        .setMutationsIfFalse(encodeMutations(schema, ifUnmatched))),
            (schema, encoded) -> (encoded.byteAt(0) == 1) != condition.isNegated)
        .start();
  }

  public static CompletableFuture<Row> startReadModifyWrite(
      TableRouter router, RowUpdate update, CallerScope scope) {
    if (update.rules.isEmpty()) {
      throw new InvalidRequestException(
          "the update of row '" + ByteText.format(update.key) + "' has no increment or append");
    }
    Arguments.checkLength("row update", update.getPayloadBytes(), Limits.MAX_MUTATION_BYTES);
    return new UpdateOperation<Row>(
            router,
            update.key,
            scope,
            (schema, request) -> request.setReadModifyWrite(encodeRules(schema, update)),
            (schema, encoded) -> schema.decodeRow(update.key, encoded))
        .start();
  }

  @Override
  public boolean isWrite() {
    return true;
  }

  @Override
  public void sendAttempt(Schema schema, Address owner) {
    OperationId id = getOrGenerateId(router.context.operationIds);
    UpdateRequest.Builder request =
        UpdateRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setKey(UnsafeByteOperations.unsafeWrap(key))
            .setClientId(id.clientId())
            .setOperationTimeNanos(id.timeNanos());
    updateEncoder.accept(schema, request);
    UpdateRequest builtRequest = request.build();
    router.calls.sendCall(
        owner,
        DataMethods.UPDATE,
        List.of(this),
        builtRequest.getSerializedSize(),
        unused -> builtRequest,
        (call, response) -> handleResponse(schema, call, response));
    router.completionReporter.recordWrites(owner, schema.getTableId(), 1);
  }

  @Override
  public void reportFailure(RegionStoreException failure) {
    result.completeExceptionally(failure);
  }

  private CompletableFuture<T> start() {
    router.start(this);
    return result;
  }

  private void handleResponse(Schema schema, Call<?> call, UpdateResponse response) {
    router.context.operationIds.observeUptime(response.getUptimeMicros());
    if (response.getRejection().getIsFailedIncrement() && call.tryRelease(this)) {
      router.failAsInvalid(
          this,
          new InvalidRequestException(
              InvalidRequestException.Reason.FAILED_INCREMENT,
              response.getRejection().getMessage()));
    } else if (response.hasRejection()) {
      router.retryPolicy.handleRejection(call, response.getRejection());
    } else if (call.holds(this)) {
      T value = resultDecoder.apply(schema, response.getResult());
      call.tryRelease(this);
      router.finish(this);
      result.complete(value);
    }
  }

  private static CheckAndMutate.Builder encodeCondition(Schema schema, Condition condition) {
    var encoded =
        CheckAndMutate.newBuilder().setSelection(schema.encodeSelection(condition.selection));
    return condition.expectedValue == null
        ? encoded
        : encoded.setExpectedValue(UnsafeByteOperations.unsafeWrap(condition.expectedValue));
  }

  private static ByteString encodeMutations(Schema schema, MutationSnapshot mutation) {
    return UnsafeByteOperations.unsafeWrap(schema.encodeMutations(mutation));
  }

  private static ReadModifyWrite encodeRules(Schema schema, RowUpdate update) {
    var encoded = ReadModifyWrite.newBuilder();
    for (RowUpdate.Rule rule : update.rules) {
      ModifyRule.Builder encodedRule =
          ModifyRule.newBuilder()
              .setFamilyId(schema.getFamilyId(rule.family()))
              .setQualifier(UnsafeByteOperations.unsafeWrap(rule.qualifier()));
      encoded.addRules(
          rule.suffix() == null
              ? encodedRule.setIncrementAmount(rule.amount())
              : encodedRule.setAppendValue(UnsafeByteOperations.unsafeWrap(rule.suffix())));
    }
    return encoded.build();
  }
}
