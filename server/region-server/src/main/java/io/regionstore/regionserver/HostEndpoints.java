package io.regionstore.regionserver;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.region.RegionHost;
import io.regionstore.regionserver.traffic.CallAccounting;
import io.regionstore.regionserver.traffic.TrafficGate;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** Passes the calls on regions to the {@link RegionHost} of a shard's present incarnation. */
final class HostEndpoints {
  private final ProcessContext process;
  private final ShardMembership membership;
  private final TrafficGate trafficGate;
  private final BooleanSupplier isDraining;

  HostEndpoints(
      ProcessContext process,
      ShardMembership membership,
      TrafficGate trafficGate,
      BooleanSupplier isDraining) {
    this.process = process;
    this.membership = membership;
    this.trafficGate = trafficGate;
    this.isDraining = isDraining;
  }

  void serveMethods() {
    Transport transport = process.transport();
    serveWithLimits(DataMethods.WRITE, CallAccounting.WRITE, RegionHost::write);
    serveWithLimits(DataMethods.UPDATE, CallAccounting.UPDATE, RegionHost::update);
    serveWithLimits(DataMethods.LOAD, CallAccounting.LOAD, RegionHost::loadFile);
    serveOnHost(DataMethods.DELETE_RANGE, RegionHost::deleteRange);
    serveOnHost(DataMethods.REPORT_COMPLETED_OPERATIONS, RegionHost::markOperationsCompleted);
    serveWithLimits(DataMethods.GET, CallAccounting.GET, RegionHost::get);
    serveWithLimits(DataMethods.SCAN, CallAccounting.SCAN, RegionHost::scan);
    serveWithLimits(DataMethods.READ_CHANGES, CallAccounting.READ_CHANGES, RegionHost::readChanges);
    serveWithLimits(DataMethods.MULTI_SCAN, CallAccounting.MULTI_SCAN, RegionHost::scanRanges);
    transport.serve(
        ClusterMethods.RELEASE_REGION,
        request -> replyEmpty(membership.getHost(request.getServerId()).releaseRegion(request)));
    transport.serve(
        ClusterMethods.REASSIGN_REGION,
        request -> replyEmpty(membership.getHost(request.getServerId()).reassignRegion(request)));
    transport.serve(
        ClusterMethods.PREFETCH_REGIONS,
        request ->
            replyEmpty(
                membership
                    .getHost(request.getServerId())
                    .prefetchRegions(request.getRecordsList())));
    transport.serve(
        ClusterMethods.HAND_OVER,
        request -> replyEmpty(membership.getHost(request.getServerId()).acceptRegions(request)));
    serveOnHost(
        ClusterMethods.SPLIT_AT_KEY,
        (host, request) -> replyEmpty(host.splitAtKey(request.getTableId(), request.getKey())));
    serveOnHost(
        ClusterMethods.MERGE_HOSTED, (host, request) -> replyEmpty(host.mergeRegions(request)));
    transport.serve(
        ClusterMethods.MAINTAIN_TABLE,
        request -> membership.getHost(request.getServerId()).maintainTable(request));
    transport.serve(
        ClusterMethods.GET_REPLICA_REPORTS,
        request ->
            membership
                .getIncarnation(request.getServerId())
                .replicator()
                .createReports(request.getNeedsCheckpoint()));
    serveFollowerMethods(transport);
  }

  private void serveFollowerMethods(Transport transport) {
    transport.serve(
        ClusterMethods.SET_FOLLOWERS,
        request -> {
          membership
              .getHost(request.getServerId())
              .getShipper()
              .setFollowers(request.getFollowersList());
          return completedFuture(Empty.getDefaultInstance());
        });
    transport.serve(
        ClusterMethods.SHIP_ROWS,
        request -> {
          if (isDraining.getAsBoolean()) {
            return Futures.fail(ErrorCode.UNAVAILABLE, process.name() + " is draining");
          }
          membership.getHost(request.getServerId()).getFollower().addRows(request);
          return completedFuture(Empty.getDefaultInstance());
        });
    transport.serve(
        ClusterMethods.PREPARE_TAKEOVER,
        request ->
            completedFuture(
                membership
                    .getHost(request.getServerId())
                    .getFollower()
                    .prepareTakeover(request.getLogId())));
  }

  private <Q, R> void serveWithLimits(
      RpcMethod<Q, R> method,
      CallAccounting<Q, R> accounting,
      BiFunction<RegionHost, Q, CompletableFuture<R>> handler) {
    serveOnHost(
        method,
        (host, call) ->
            trafficGate.admitCall(
                accounting,
                call,
                admitted -> handler.apply(host, admitted),
                () -> host.recordLimitedCall(accounting.isWrite())));
  }

  private <Q, R> void serveOnHost(
      RpcMethod<Q, R> method, BiFunction<RegionHost, Q, CompletableFuture<R>> handler) {
    process
        .transport()
        .serve(
            method,
            request -> {
              Incarnation incarnation = membership.findIncarnation();
              if (incarnation == null) {
                return failedFuture(membership.createJoiningException());
              }
              // Unlike a rejection for overload, this failure makes a client look the location up.
              return incarnation.mayBeDeposed()
                  ? Futures.fail(
                      ErrorCode.UNAVAILABLE,
                      process.name() + " reaches no quorum of its log's file servers")
                  : handler.apply(incarnation.host(), request);
            });
  }

  static CompletableFuture<Empty> replyEmpty(CompletableFuture<Void> operation) {
    return operation.thenApply(_ -> Empty.getDefaultInstance());
  }
}
