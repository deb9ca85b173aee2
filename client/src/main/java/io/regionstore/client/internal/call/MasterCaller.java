package io.regionstore.client.internal.call;

import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends the steps of one administrative operation, with that operation's deadline and identity. */
public interface MasterCaller {
  <Q, R> CompletableFuture<R> submitCall(
      MasterCall.Kind kind, RpcMethod<Q, R> method, Supplier<Q> request);

  CompletableFuture<TableDefinition> submitClone(
      SnapshotHandle handle, String newTableName, boolean dropsSnapshot);
}
