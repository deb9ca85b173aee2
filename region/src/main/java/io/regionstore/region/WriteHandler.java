package io.regionstore.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.Limits;
import io.regionstore.protocol.Refusal;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.SettledOperations;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.BlockMissException;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.ReadContext;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves batches of unconditional row mutations. */
final class WriteHandler {
  private static final int PREFETCH_ROW_COUNT = 32;
  private static final int MAX_REQUEST_BYTES = 2 * Limits.MAX_MUTATION_BYTES;

  /**
   * A delete of some versions, or a write to a row near its size limit, logs the cells that remain:
   * about 64 MiB at most. A batch takes no further row once it exceeds its request by this much, so
   * that the log can replay its entry.
   */
  private static final int MAX_EXPANSION_BYTES = 16 << 20;

  /** Bounds the requests in progress, which a retry storm on cold receipts would pile up. */
  private static final long MAX_HELD_BYTES = 128 << 20;

  private final HostContext host;
  private final RequestRouter router;
  private final WriteAdmission admission;
  private final RowApplier applier;
  private final RowEntryCursor entry = new RowEntryCursor();
  private final RowEntryCursor lookahead = new RowEntryCursor();
  private long heldBytes;

  WriteHandler(
      HostContext host, RequestRouter router, WriteAdmission admission, RowApplier applier) {
    this.host = host;
    this.router = router;
    this.admission = admission;
    this.applier = applier;
  }

  CompletableFuture<WriteResponse> write(WriteRequest request) {
    Limits.checkLength("write request", request.length(), MAX_REQUEST_BYTES);
    if (heldBytes > MAX_HELD_BYTES) {
      return completedFuture(
          WriteResponse.newBuilder()
              .addRefusals(
                  Refusals.createOverloaded(
                      "too many writes are waiting for blocks or for the log"))
              .build());
    }
    // Counting also rejects a malformed request before any of its rows is applied.
    var appliedRows = new BitSet(countEntries(request));
    int length = request.length();
    heldBytes += length;
    return applyRequest(request, appliedRows).whenComplete((_, _) -> heldBytes -= length);
  }

  private CompletableFuture<WriteResponse> applyRequest(WriteRequest request, BitSet appliedRows) {
    return router.runWithBlocks(
        context -> {
          applier.beginBatch(request.tableId());
          Refusals refusals;
          try {
            refusals = applyRows(request, appliedRows, context);
          } finally {
            applier.endBatch();
          }
          WriteResponse response =
              WriteResponse.newBuilder()
                  .addAllRefusals(refusals.toList())
                  .setClusterTimeMicros(host.cluster().getClusterTimeMicros())
                  .build();
          if (refusals.hasInvalidRow()) {
            return applier.respondAsRead(response);
          }
          return appliedRows.isEmpty()
              ? router.refuseRequest(response, response.getRefusalsList())
              : applier.respondWhenDurable(response);
        });
  }

  void settleOperations(SettledOperations settled) {
    Memtable memtable = host.regions().findActiveMemtable(settled.getTableId());
    if (memtable != null) {
      memtable.settleOperations(settled);
    }
  }

  private int countEntries(WriteRequest request) {
    int entryCount = 0;
    entry.reset(request.entries(), 0, request.length());
    while (entry.advance()) {
      entryCount++;
    }
    return entryCount;
  }

  /** Applies the rows that need no block load, then throws if some do. Each key keeps its order. */
  private Refusals applyRows(WriteRequest request, BitSet appliedRows, ReadContext context) {
    RequestRouter.Routes routes = router.getRoutes(request.tableId(), request.schemaVersion());
    Refusal hostRefusal = admission.checkHost();
    var refusals = new Refusals();
    var loadsByKey = new HashMap<ByteBuffer, CompletableFuture<Void>>();
    entry.reset(request.entries(), 0, request.length());
    lookahead.reset(request.entries(), 0, request.length());
    Memtable memtable =
        hostRefusal == null ? host.regions().findActiveMemtable(request.tableId()) : null;
    for (int index = 0; entry.advance(); index++) {
      if (index % PREFETCH_ROW_COUNT == 0 && memtable != null) {
        memtable.prefetchKeys(lookahead, PREFETCH_ROW_COUNT);
      }
      if (appliedRows.get(index) || (!loadsByKey.isEmpty() && loadsByKey.containsKey(wrapKey()))) {
        continue;
      }
      if (hostRefusal == null && applier.getBatchBytes() > request.length() + MAX_EXPANSION_BYTES) {
        hostRefusal =
            Refusals.createOverloaded("earlier rows of the request have filled its log entry");
      }
      try {
        Refusal refusal = applyRow(routes, hostRefusal, context);
        if (refusal == null) {
          appliedRows.set(index);
        } else {
          refusals.add(index, refusal);
        }
      } catch (BlockMissException miss) {
        loadsByKey.put(wrapKey(), miss.awaitBlocks());
      } catch (StoreException exception) {
        refusals.add(index, Refusals.createFromFailure(exception));
      }
    }
    if (!loadsByKey.isEmpty()) {
      throw new BlockMissException(Futures.awaitAll(loadsByKey.values()));
    }
    return refusals;
  }

  private @Nullable Refusal applyRow(
      RequestRouter.Routes routes, @Nullable Refusal hostRefusal, ReadContext context) {
    Region region =
        routes.findServingRegion(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    if (region == null) {
      return routes.createRefusal(entry.copyKey(), false);
    }
    Refusal refusal =
        hostRefusal != null
            ? hostRefusal
            : admission.checkRegion(region, entry.getClientId(), entry.getOperationTimeNanos());
    if (refusal == null) {
      applier.applyEntry(region, routes.getSchema(), entry, context);
    }
    return refusal;
  }

  private ByteBuffer wrapKey() {
    return ByteBuffer.wrap(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
  }
}
